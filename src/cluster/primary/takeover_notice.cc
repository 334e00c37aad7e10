#include "cluster/primary/takeover_notice.h"

#include <algorithm>

namespace fstore {
namespace {

// A longer PUT of a notice has met an outage, and says nothing about the time that the veto takes.
constexpr Duration kMaxNoticeDuration = 1500ms;

// All are named like challenges, so that the garbage collector deletes them. Version 0.4.0 knows the key of kFollowers.
std::string get_notice_key(LogSlot slot, Reachability reachability) {
  return get_challenge_key(compute_hash(get_log_key(slot)) + static_cast<uint64_t>(reachability) -
                           static_cast<uint64_t>(Reachability::kFollowers));
}

std::string get_veto_key(LogSlot slot) { return get_challenge_key(compute_hash("veto " + get_log_key(slot))); }

std::string get_report_key(Term term) { return get_challenge_key(compute_hash(fmt::format("partition {}", term))); }

Future<Result<std::string>> write_object(ObjectStore& store, std::string key, std::string body) {
  return store.put_object(
      {.key = std::move(key), .body = share_bytes(std::move(body)), .priority = Priority::kControl});
}

}  // namespace

std::vector<LogSlot> list_notice_slots(const Replica& replica, uint64_t reported_sequence) {
  const std::shared_ptr<const Root> root = replica.roots.get_newest_root();
  const std::shared_ptr<const Snapshot> snapshot = replica.engine.get_snapshot();
  const LogSlot end{root->term, snapshot->get_end_sequence()};
  const uint64_t stored_sequence = std::max(reported_sequence, root->generation.first_sequence);
  if (snapshot->tip == LogTip::kStored || !root->generation.is_open() || stored_sequence >= end.sequence) return {end};
  return {{root->term, stored_sequence}, end};
}

Task<> announce_takeover(ObjectStore& store, std::vector<LogSlot> slots, Reachability min_reachability) {
  const TimePoint start_time = get_current_time();
  std::vector<Future<Result<std::string>>> writes;
  for (const Reachability reachability : {Reachability::kStore, Reachability::kClients, Reachability::kFollowers}) {
    if (reachability < min_reachability) continue;
    for (const LogSlot slot : slots)
      writes.push_back(write_object(store, get_notice_key(slot, reachability), "takeover notice"));
  }
  // A full store must not prevent the takeover.
  for (Future<Result<std::string>>& write : writes) std::ignore = co_await write;
  // The veto takes a poll, a GET and a PUT. The second interval is slack.
  co_await sleep_for(2 * (kTakeoverNoticePollInterval + std::min(get_current_time() - start_time, kMaxNoticeDuration)));
}

Task<std::set<std::string>> read_vetoes(ObjectStore& store, std::vector<LogSlot> slots) {
  std::vector<Future<Result<StoredObject>>> reads;
  reads.reserve(slots.size());
  for (const LogSlot slot : slots) reads.push_back(store.get_object({get_veto_key(slot), {}, Priority::kControl}));
  std::set<std::string> vetoes;
  // An unreadable one must not prevent the takeover either.
  const TimePoint deadline = get_current_time() + kMaxNoticeDuration;
  for (Future<Result<StoredObject>>& read : reads) {
    co_await read.wait_until_ready(deadline);
    if (!read.is_ready()) continue;
    if (const Result<StoredObject> object = read.take_value()) vetoes.emplace(*object->body);
  }
  co_return vetoes;
}

Task<bool> should_veto_takeover(ObjectStore& store, LogSlot slot, Reachability reachability) {
  co_return (co_await store.get_object({get_notice_key(slot, reachability), {}, Priority::kControl})).has_value();
}

Future<Result<std::string>> write_veto(ObjectStore& store, LogSlot slot) {
  return write_object(store, get_veto_key(slot), fmt::format("veto {}", to_probe_time(get_current_time())));
}

Task<Status> write_partition_report(ObjectStore& store, Term term, PartitionReport report) {
  FSTORE_CO_RETURN_IF_ERROR(co_await write_object(store, get_report_key(term), std::string(*encode_message(report))));
  co_return Status();
}

Task<std::optional<PartitionReport>> read_partition_report(ObjectStore& store, Term term) {
  const Result<StoredObject> object = co_await store.get_object({get_report_key(term), {}, Priority::kControl});
  if (!object) co_return std::nullopt;
  const Result<PartitionReport> report = decode_message<PartitionReport>(*object->body);
  co_return report ? std::optional(*report) : std::nullopt;
}

}  // namespace fstore
