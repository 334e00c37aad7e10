#include "cluster/quorum_log/switching_appender.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "quorum/client/generation_probe.h"
#include "runtime/base/coverage.h"
#include "storage/log/log_slots.h"
#include "storage/metadata/root_backup.h"
#include "storage/metadata/store_challenge.h"

namespace fstore {
namespace {

// One batch is in flight while commits are faster than the spacing, which needs the fewest syncs. The members' disks
// then idle for a round trip per commit, so that time is taken off the spacing. See journal/commit-latency.md.
constexpr size_t kMaxBatchesInFlight = 16;
constexpr Duration kMaxBatchSpacing = 1ms;
constexpr Duration kMinBatchSpacing = 250us;

constexpr Duration kCheckInterval = 25ms;
// Without two members that have made progress within this time, writes move elsewhere.
constexpr Duration kQuorumTimeout = 500ms;
// A single member is replaced after this time. Until then, it can catch up without a switch.
constexpr Duration kMemberTimeout = 2s;
constexpr Duration kReviewInterval = 1s;
// For the replies of log nodes while writes wait, and otherwise.
constexpr Duration kUrgentDescribeTimeout = 100ms;
constexpr Duration kUrgentCreateTimeout = 300ms;
constexpr Duration kDescribeTimeout = 300ms;
constexpr Duration kCreateTimeout = 2s;
// Log nodes that fail repeatedly pause the writes less and less often. The jitter raises the maximum to a minute.
constexpr Duration kMinOpeningDelay = 1s;
constexpr Duration kMaxOpeningDelay = 40s;
constexpr Duration kStoreTimeout = 1s;
// Writes go on while the store lacks them, so a primary is not compared with other nodes before this time.
constexpr Duration kArchiveStallDelay = 10s;
// Below the time after which RootTracker suspects the root.
constexpr Duration kRootPollInterval = 400ms;
// The default --failover-timeout. A primary that confirms its term more often sees the root of such a successor.
constexpr Duration kMaxConfirmationGap = 1s;
constexpr Duration kDeletionInterval = 5s;
constexpr Duration kErasureTimeout = 10s;
constexpr Duration kStatusInterval = 100ms;

Task<Result<StoredRoot>> read_root_in_time(RootTracker& roots, Duration timeout) {
  TaskGroup tasks;
  Future<Result<StoredRoot>> root = tasks.spawn(roots.read_root());
  co_await root.wait_until_ready(get_current_time() + timeout);
  if (!root.is_ready()) co_return make_error(ErrorCode::kUnavailable, "timeout while reading the root");
  co_return root.take_value();
}

}  // namespace

SwitchingAppender::SwitchingAppender(const Replica& replica, Transport& transport, quorum::MemberLinks& links,
                                     const LogEnd& end, std::set<EndpointTag> endpoint_tags,
                                     AppenderCallbacks callbacks, StatusCallback on_status)
    : replica_(replica),
      transport_(transport),
      links_(links),
      endpoint_tags_(std::move(endpoint_tags)),
      callbacks_(std::move(callbacks)),
      on_status_(std::move(on_status)),
      generation_(end.generation),
      next_slot_(end.free_slot),
      sent_position_(end.position),
      attempt_nonce_(
          make_first_nonce(compute_endpoint_tag(replica.store), replica.roots.get_newest_root()->primary_nonce)),
      opening_backoff_(kMinOpeningDelay, kMaxOpeningDelay) {
  if (generation_.is_open()) {
    pause_time_ = get_current_time();
  } else {
    start_store_commits();
  }
  tasks_.spawn(run_switches());
  tasks_.spawn(poll_root());
  tasks_.spawn(trim_members());
  tasks_.spawn(delete_generations());
  tasks_.spawn(publish_status());
}

void SwitchingAppender::start_store_commits() {
  store_appender_ = std::make_shared<StoreAppender>(replica_.store, replica_.roots, replica_.errors, next_slot_,
                                                    [this](Duration duration) { callbacks_.on_upload(duration); });
}

BatchLimits SwitchingAppender::get_limits() const {
  if (pause_time_ || has_term_ended_) return {};
  if (!generation_appender_) return store_appender_->get_limits();
  const Duration spacing = kMaxBatchSpacing - generation_appender_->get_writer().get_round_trip_time();
  return {kMaxBatchesInFlight, std::max(spacing, kMinBatchSpacing),
          generation_appender_->find_new_members() == nullptr};
}

AppendedBatch SwitchingAppender::append_batch(SegmentHeader header, SegmentBuilder records) {
  FSTORE_CHECK(!pause_time_);
  ++batch_count_;
  ++uncommitted_count_;
  sent_position_ = header.previous_position + records.get_record_count();
  header.closes_previous = std::exchange(is_segment_open_, generation_appender_ && !header.ends_with_cut);
  if (generation_appender_) {
    const size_t record_count = records.get_record_count();
    AppendedBatch batch = generation_appender_->append_batch(header, std::move(records));
    header.slot = generation_appender_->get_archiver().get_end_slot();
    --header.slot.sequence;
    uncommitted_batches_.add_batch(batch_count_ - 1, header, record_count);
    return {std::move(batch.bytes), commit_batch(generation_appender_, std::move(batch.commit))};
  }
  AppendedBatch batch = store_appender_->append_batch(header, std::move(records));
  return {std::move(batch.bytes), commit_batch(store_appender_, std::move(batch.commit))};
}

template <typename Appender>
Task<bool> SwitchingAppender::commit_batch([[maybe_unused]] std::shared_ptr<Appender> appender, Task<bool> commit) {
  Task<bool> task = std::move(commit);  // It is destroyed before `appender`.
  if (!co_await task) co_return false;
  if constexpr (std::is_same_v<Appender, GenerationAppender>) uncommitted_batches_.commit_first_batch();
  if (--uncommitted_count_ == 0 && pause_time_) changed_.notify_all();
  co_return true;
}

// On a contended row, the sync of the conflicts' empty batch would delay each successful write.
std::optional<Task<bool>> SwitchingAppender::replace_empty_batch() {
  if (!generation_appender_) return std::nullopt;
  return wait_for_confirmation(batch_count_++);
}

Task<bool> SwitchingAppender::wait_for_confirmation(uint64_t index) {
  for (Backoff backoff; !is_deposed(); co_await backoff.sleep()) {
    const Result<bool> is_current = co_await confirm_term();
    if (is_current == true || (is_current && !is_deposed())) co_return *is_current;
  }
  // A later batch that is part of the log shows that no successor had committed anything before it.
  while (!recovered_batch_count_) co_await changed_.wait();
  co_return index < *recovered_batch_count_;
}

// A successor commits only after it has sealed the generation that the root names, so two open members prove the term.
// During an overlap, the root may name either of two generations.
Task<bool> SwitchingAppender::confirm_generations(TimePoint deadline) {
  TaskGroup tasks;
  std::optional<Future<Result<std::optional<Position>>>> new_status;
  if (const quorum::GenerationMembers* members = generation_appender_->find_new_members()) {
    new_status = tasks.spawn(quorum::confirm_generation_is_open(links_, *members, deadline));
  }
  if (!co_await quorum::confirm_generation_is_open(links_, generation_appender_->get_members(), deadline)) {
    co_return false;
  }
  if (!new_status) co_return true;
  co_return (co_await *new_status).has_value();
}

Task<Result<bool>> SwitchingAppender::confirm_term() {
  const TimePoint start_time = get_current_time();
  if (store_appender_) {
    const std::shared_ptr<StoreAppender> appender = store_appender_;
    const Result<bool> is_current = co_await appender->confirm_term();
    if (is_current != true) co_return is_current;
    co_return co_await confirm_no_missed_takeover(start_time);
  }
  if (!pause_time_) {
    // Members whose disks are full or hung still answer.
    const bool has_quorum =
        generation_appender_->get_writer().count_working_members(kQuorumTimeout) >= quorum::kQuorumSize;
    const TimePoint deadline = get_current_time() + (has_quorum ? kQuorumTimeout : kUrgentDescribeTimeout);
    if (co_await confirm_generations(deadline)) {
      confirmation_time_ = std::max(confirmation_time_, start_time);
      co_return true;
    }
  }
  const Result<StoredRoot> stored = co_await read_root_in_time(replica_.roots, get_store_timeout());
  FSTORE_CO_RETURN_IF_ERROR(stored);
  const LogGeneration& generation = stored->root.generation;
  if (stored->root.term != next_slot_.term) co_return false;
  if (!generation.is_open() || generation.serial <= generation_.serial)
    co_return co_await confirm_no_missed_takeover(start_time);
  co_return (co_await is_log_sealed(generation.first_sequence)).map(std::logical_not());
}

// A late update can have replaced the root of a successor that this node has never seen, but not its seal. An
// unreadable slot is no evidence, since the root alone suffices on a store that enforces conditions.
Task<bool> SwitchingAppender::confirm_no_missed_takeover(TimePoint start_time) {
  if (get_current_time() - confirmation_time_ >= kMaxConfirmationGap) {
    uint64_t sequence = next_slot_.sequence;
    if (store_appender_) sequence = store_appender_->get_first_unstored_sequence();
    if (generation_appender_) sequence = generation_appender_->get_archiver().get_first_unstored_sequence();
    const Result<bool> is_sealed =
        co_await find_seal(replica_.store, {next_slot_.term, sequence}, sequence + kMaxSegmentsInFlight);
    is_seal_found_ = is_seal_found_ || is_sealed == true;
    if (is_seal_found_) replica_.roots.mark_term_sealed(next_slot_.term);
  }
  confirmation_time_ = std::max(confirmation_time_, start_time);
  co_return !is_seal_found_;
}

// During an overlap, a successor may have sealed only the new generation.
std::optional<uint64_t> SwitchingAppender::find_generation_nonce() const {
  if (!generation_appender_ || pause_time_ || generation_appender_->find_new_members() != nullptr) return std::nullopt;
  return generation_appender_->get_members().id.nonce;
}

Task<std::optional<uint64_t>> SwitchingAppender::find_final_batch_count(uint64_t committed_count) {
  if (generation_appender_) co_return co_await find_recovered_batch_count(committed_count);
  if (!store_appender_ || committed_count < switch_batch_count_) co_return std::nullopt;
  const std::shared_ptr<StoreAppender> appender = store_appender_;
  const uint64_t first_index = switch_batch_count_;
  const std::optional<uint64_t> count = co_await appender->find_final_batch_count(committed_count - first_index);
  co_return count ? std::optional(first_index + *count) : std::nullopt;
}

Task<std::optional<uint64_t>> SwitchingAppender::find_recovered_batch_count(uint64_t committed_count) {
  has_term_ended_ = true;
  const std::shared_ptr<GenerationAppender> appender = generation_appender_;
  const std::optional<size_t> count =
      co_await uncommitted_batches_.find_recovered_count(replica_.store, replica_.roots);
  if (!count || generation_appender_ != appender) co_return std::nullopt;
  const std::deque<UncommittedBatches::Batch>& batches = uncommitted_batches_.get_batches();
  const uint64_t end_index =
      *count > 0 ? batches[*count - 1].index + 1 : uncommitted_batches_.get_committed_end_index();
  if (*count > 0) record_rare_branch("uncommitted batches found in the successor's log");
  recovered_batch_count_ = std::max({committed_count, switch_batch_count_, end_index});
  appender->commit_recovered_batches(batches.size() - *count);
  changed_.notify_all();
  co_return recovered_batch_count_;
}

std::optional<Position> SwitchingAppender::find_visible_position() const {
  return generation_appender_ ? std::optional(generation_appender_->get_visible_position()) : std::nullopt;
}

std::optional<TimePoint> SwitchingAppender::find_stall_time() const {
  if (pause_time_ || !generation_appender_) return pause_time_;
  const std::optional<TimePoint> time = generation_appender_->get_archiver().find_stall_time();
  return time ? std::optional(*time + kArchiveStallDelay) : std::nullopt;
}

Task<> SwitchingAppender::move_to_store() {
  is_closing_ = true;
  while (generation_.is_open() || pause_time_) co_await switched_.wait();
}

std::vector<std::string> SwitchingAppender::list_configured_addresses() const {
  return is_closing_ ? std::vector<std::string>() : replica_.roots.get_newest_root()->log_nodes.addresses;
}

std::vector<std::string> SwitchingAppender::list_working_members(Duration timeout) const {
  if (!generation_appender_) return {};
  std::vector<std::string> addresses = list_configured_addresses();
  const std::vector<quorum::MemberProgress> members = generation_appender_->get_writer().get_members();
  std::erase_if(addresses, [&](const std::string& address) {
    const auto member = std::ranges::find(members, address, &quorum::MemberProgress::address);
    return member == members.end() || !member->is_working(timeout);
  });
  return addresses;
}

bool SwitchingAppender::is_switch_urgent() const {
  // An accepted loss must not apply to a later takeover.
  return generation_.is_open() && (list_working_members(kQuorumTimeout).size() < quorum::kQuorumSize ||
                                   replica_.roots.get_newest_root()->generation.is_loss_accepted);
}

// A failed member is also dropped without a replacement: after a power loss, a takeover needs every member's reply.
bool SwitchingAppender::is_switch_useful(size_t member_count) const {
  const size_t working_count = list_working_members(kMemberTimeout).size();
  return is_switch_urgent() || member_count > working_count ||
         (member_count == working_count && working_count < generation_.members.size());
}

Task<> SwitchingAppender::run_switches() {
  std::vector<std::string> reviewed_addresses;
  for (TimePoint review_time = kDistantPast;; co_await sleep_for(kCheckInterval)) {
    co_await wait_for_log_nodes();
    if (is_deposed()) co_return;
    const TimePoint now = get_current_time();
    const std::vector<std::string> addresses = list_configured_addresses();
    if (std::exchange(reviewed_addresses, addresses) != addresses || now > opening_time_ + kMaxOpeningDelay) {
      opening_backoff_.reset();
      opening_time_ = now;
      review_time = now;
    }
    if (!is_switch_urgent() && now < review_time) continue;
    review_time = now + kReviewInterval;
    co_await try_switch();
  }
}

Task<> SwitchingAppender::try_switch() {
  const bool is_urgent = is_switch_urgent();
  const std::vector<std::string> working_addresses = list_working_members(is_urgent ? kQuorumTimeout : kMemberTimeout);
  if (!is_urgent && working_addresses.size() == quorum::kMemberCount) co_return;
  for (const std::string& address : generation_.members) {
    if (generation_appender_ && std::ranges::count(working_addresses, address) == 0) selector_.record_failure(address);
  }
  std::vector<quorum::MemberProcess> processes;
  // Dropping or replacing a member pauses nothing, and a takeover may depend on it.
  const bool is_delayed = get_current_time() < opening_time_;
  if (!is_delayed || generation_appender_) {
    processes = co_await selector_.choose_processes(list_configured_addresses(), working_addresses, is_delayed,
                                                    is_urgent ? kUrgentDescribeTimeout : kDescribeTimeout);
  }
  if (!is_switch_useful(processes.size())) co_return;
  // A switch cannot be undone, and may pause the writes until the store has answered.
  if (!pause_time_ && !co_await is_store_working()) co_return;

  if (!processes.empty() && !is_delayed)
    opening_time_ = get_current_time() + opening_backoff_.take_delay(get_current_time());
  const uint64_t database_id = replica_.roots.get_newest_root()->get_public_id(replica_.store.get_location());
  quorum::GenerationMembers members = co_await selector_.create_generation(
      {database_id, next_slot_.term, ++attempt_nonce_}, processes, is_urgent ? kUrgentCreateTimeout : kCreateTimeout);
  if (is_switch_useful(members.addresses.size()) && (!is_closing_ || members.addresses.empty())) {
    if (generation_appender_ && !pause_time_ && !members.addresses.empty()) {
      co_await switch_with_overlap(std::move(members));
    } else {
      co_await switch_with_pause(std::move(members));
    }
  }
  ++attempt_nonce_;
}

Duration SwitchingAppender::get_store_timeout() const { return kStoreTimeout + 2 * root_read_duration_; }

// A switch needs a GET and a PUT, and a store may fail only one of the two. A slow PUT is no failure.
Task<bool> SwitchingAppender::is_store_working() {
  const TimePoint start_time = get_current_time();
  TaskGroup tasks;
  Future<Result<Challenge>> write = tasks.spawn(write_challenge(replica_.store, attempt_nonce_));
  // Commits in the store wait for the same requests, however slow they are.
  Task<Result<StoredRoot>> read =
      store_appender_ ? replica_.roots.read_root() : read_root_in_time(replica_.roots, get_store_timeout());
  if (!co_await read || !co_await write || is_deposed()) co_return false;
  if (!generation_appender_) co_return true;
  const TimePoint now = get_current_time();
  const Duration stall_duration = now - generation_appender_->get_archiver().find_stall_time().value_or(now);
  co_return stall_duration < kStoreTimeout + std::min(2 * (now - start_time), kArchiveStallDelay);
}

Task<> SwitchingAppender::switch_with_overlap(quorum::GenerationMembers members) {
  const TimePoint start_time = get_current_time();
  LogGeneration generation{generation_.serial + 1, members.addresses, next_slot_.term, members.id.nonce};
  const uint64_t committed_sequence = get_committed_sequence();
  generation.first_sequence = co_await generation_appender_->start_overlap(std::move(members), generation.serial);
  const std::optional<Root> root = co_await store_generation(std::move(generation));
  if (!root) {
    if (!is_deposed()) co_await switch_with_pause({});
    co_return;
  }
  if (!co_await confirm_stored_slots(committed_sequence, root->generation.first_sequence) ||
      !co_await confirm_switch(root->generation))
    co_return;
  record_rare_branch("generation replaced without a pause");
  co_await generation_appender_->finish_overlap();
  spdlog::info("writes commit on the log nodes {} after an overlap of {} ms", fmt::join(root->generation.members, ", "),
               to_milliseconds(get_current_time() - start_time));
  finish_switch(*root);
}

Task<> SwitchingAppender::switch_with_pause(quorum::GenerationMembers members) {
  pause_time_ = pause_time_.value_or(get_current_time());
  const uint64_t committed_sequence = generation_appender_ ? get_committed_sequence() : 0;
  if (generation_appender_) {
    co_await generation_appender_->store_all_batches();
    next_slot_ = generation_appender_->get_archiver().get_end_slot();
  } else {
    while (uncommitted_count_ > 0) co_await changed_.wait();
  }
  LogSlot slot = next_slot_;
  if (store_appender_) slot.sequence += batch_count_ - switch_batch_count_;

  LogGeneration generation = make_closed_generation();
  if (!members.addresses.empty()) {
    generation = {generation.serial, std::move(members.addresses), slot.term, members.id.nonce, slot.sequence};
  }
  std::optional<Root> root = co_await store_generation(generation);
  if (!root) root = co_await store_generation(make_closed_generation());
  if (!root) co_return;

  if (generation_appender_) {
    if (!co_await confirm_stored_slots(committed_sequence, slot.sequence)) co_return;
    generation_appender_->commit_all_batches();
  }
  if (root->generation.is_open() && !co_await confirm_switch(root->generation)) co_return;
  generation_appender_.reset();
  store_appender_.reset();
  next_slot_ = slot;
  switch_batch_count_ = batch_count_;
  const int64_t pause_ms = to_milliseconds(get_current_time() - *std::exchange(pause_time_, std::nullopt));
  if (root->generation.is_open()) {
    record_rare_branch("generation opened");
    generation_appender_ =
        std::make_shared<GenerationAppender>(replica_, transport_, *root, sent_position_, callbacks_);
    spdlog::info("writes commit on the log nodes {} after a pause of {} ms", fmt::join(root->generation.members, ", "),
                 pause_ms);
  } else {
    record_rare_branch("generation closed");
    start_store_commits();
    const bool is_planned = list_configured_addresses().empty();
    spdlog::log(is_planned ? spdlog::level::info : spdlog::level::warn,
                "writes commit in the store after a pause of {} ms{}", pause_ms,
                is_planned ? "" : ": fewer than two log nodes work");
  }
  finish_switch(*root);
}

void SwitchingAppender::finish_switch(const Root& root) {
  generation_ = root.generation;
  ++switch_count_;
  backup_.cancel_all();
  backup_.spawn(back_up_root(root));
  switched_.notify_all();
  // Until a later batch closes the last slot, a follower must read that from the store, which now has the only copy.
  callbacks_.on_resume(is_segment_open_ && !is_closing_);
}

Task<std::optional<Root>> SwitchingAppender::store_generation(LogGeneration generation) {
  // A failed update has read the root, which has a checkpoint or a setting of this term, or another term.
  for (StoredRoot current = replica_.roots.get_last_stored_root(); current.root.term == next_slot_.term;
       current = replica_.roots.get_last_stored_root()) {
    if (current.root.generation.serial == generation.serial) co_return current.root;
    Root root = current.root;
    const auto is_configured = [&](const std::string& address) {
      return std::ranges::count(root.log_nodes.addresses, address) > 0;
    };
    // The tool that has removed a log node relies on it never becoming a member afterwards.
    if (!std::ranges::all_of(generation.members, is_configured)) break;
    root.generation = generation;
    const Result<StoredRoot> stored = co_await replica_.roots.replace_root(std::move(current), std::move(root));
    if (stored) co_return stored->root;
    record_rare_branch("switch repeated after another update of the root");
  }
  co_return std::nullopt;
}

// The term and the nonce let a takeover tell the replaced generations from a later one that the root does not name.
LogGeneration SwitchingAppender::make_closed_generation() const {
  return {.serial = generation_.serial + 1, .term = next_slot_.term, .nonce = attempt_nonce_};
}

// A successor reads the root after it has stored its seal, which is never collected. So one that has missed the update
// has sealed the log before it.
Task<bool> SwitchingAppender::confirm_switch(const LogGeneration& generation) {
  return rule_out_successor(
      [this, first_sequence = generation.first_sequence] { return is_log_sealed(first_sequence); });
}

// A successor stores every committed batch that follows its seal under the same sequence, and then a segment of its
// own.
Task<bool> SwitchingAppender::confirm_stored_slots(uint64_t first_sequence, uint64_t end_sequence) {
  return rule_out_successor(
      [=, this] { return find_log_object(replica_.store, {next_slot_.term + 1, first_sequence}, end_sequence); });
}

uint64_t SwitchingAppender::get_committed_sequence() const {
  const std::deque<UncommittedBatches::Batch>& batches = uncommitted_batches_.get_batches();
  const LogSlot next_slot =
      batches.empty() ? generation_appender_->get_archiver().get_end_slot() : batches.front().slot;
  return std::max<uint64_t>(next_slot.sequence, 1) - 1;
}

Task<bool> SwitchingAppender::rule_out_successor(absl::AnyInvocable<Task<Result<bool>>()> find_successor) {
  for (Backoff backoff; !is_deposed(); co_await backoff.sleep()) {
    const Result<bool> is_sealed = co_await find_successor();
    if (is_sealed == false) co_return true;
    if (is_sealed) replica_.roots.mark_term_sealed(next_slot_.term);
    if (!is_sealed) {
      replica_.errors.report_error("confirming the term", is_sealed.error());
    } else if (co_await replica_.roots.read_root() && !is_deposed()) {
      record_rare_branch("switch stopped by a seal");
      replica_.errors.report_fatal_error(
          {ErrorCode::kCorrupt, fmt::format("the store was replaced or rolled back: its root has term {}, although "
                                            "another node has sealed that term",
                                            next_slot_.term)});
      while (true) co_await changed_.wait();
    }
  }
  co_return false;
}

Task<Result<bool>> SwitchingAppender::is_log_sealed(uint64_t first_sequence) {
  const uint64_t last_sequence =
      generation_appender_ ? generation_appender_->get_archiver().get_end_slot().sequence : first_sequence;
  return find_seal(replica_.store, {next_slot_.term, first_sequence}, last_sequence);
}

// A root that is restored from an older backup would not name the members that have the last writes.
Task<> SwitchingAppender::back_up_root(Root root) const {
  for (Backoff backoff; !is_deposed(); co_await backoff.sleep()) {
    const Status status = co_await store_root_backup(replica_.store, root);
    if (status) co_return;
    if (status.error().code != ErrorCode::kStoreFull)
      replica_.errors.report_error("writing a backup of the root", status.error());
  }
}

Task<> SwitchingAppender::wait_for_log_nodes() {
  for (Signal& changed = replica_.roots.get_change_signal();;) {
    const uint64_t generation = changed.get_generation();
    if (generation_.is_open() || replica_.roots.get_newest_root()->log_nodes != LogNodeSettings()) co_return;
    co_await changed.wait_for_change(generation);
  }
}

// Commits and proofs no longer read the root, which has the settings and shows a takeover.
Task<> SwitchingAppender::poll_root() {
  while (true) {
    co_await wait_for_log_nodes();
    co_await sleep_for(kRootPollInterval);
    if (store_appender_) continue;
    const TimePoint start_time = get_current_time();
    const Result<StoredRoot> stored = co_await replica_.roots.read_root();
    if (stored) {
      root_read_duration_ = get_current_time() - start_time;
    } else {
      replica_.errors.report_error("reading the root", stored.error());
    }
  }
}

Task<> SwitchingAppender::trim_members() {
  TaskGroup requests;
  for (Signal& changed = replica_.roots.get_change_signal();;) {
    const uint64_t generation = changed.get_generation();
    const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
    if (const uint64_t index = root->floor_batch.get_index_in(generation_); generation_appender_ && index > 0) {
      const quorum::GenerationMembers& members = generation_appender_->get_members();
      for (const std::string& address : members.addresses) {
        requests.spawn(links_.get_link(address).send_request(quorum::Trim{members.id.bind_to_member(address), index},
                                                             get_current_time() + kErasureTimeout));
      }
    }
    // The request is repeated, since a member may have missed the last one before the database became idle.
    co_await changed.wait_for_change(generation,
                                     generation_.is_open() ? get_current_time() + kDeletionInterval : kNoDeadline);
  }
}

Task<> SwitchingAppender::delete_generations() {
  const auto is_in_use = [this](quorum::GenerationId id) {
    if (!endpoint_tags_.contains(get_endpoint_tag(id.nonce))) return true;
    // A successor may have claimed its term after an update whose reply this node has missed.
    return (generation_.is_open() && id.nonce == generation_.nonce) || id.nonce == attempt_nonce_ || is_deposed();
  };
  TaskGroup requests;
  while (true) {
    co_await wait_for_log_nodes();
    co_await switched_.wait(get_current_time() + kDeletionInterval);
    const std::shared_ptr<const Root> root = replica_.roots.get_newest_root();
    for (const auto* addresses : {&root->log_nodes.addresses, &root->log_nodes.former_addresses}) {
      for (const std::string& address : *addresses) {
        requests.spawn(quorum::delete_unused_generations(
            links_.get_link(address), root->get_public_id(replica_.store.get_location()), next_slot_.term, is_in_use,
            get_current_time() + kErasureTimeout));
      }
    }
  }
}

Task<> SwitchingAppender::publish_status() {
  while (true) {
    LogStatus status{.switch_count = switch_count_};
    if (list_working_members(kQuorumTimeout).size() <
        std::min(list_configured_addresses().size(), quorum::kMemberCount)) {
      status.last_error = selector_.get_last_error();
    }
    if (generation_appender_) {
      const quorum::GenerationWriter& writer = generation_appender_->get_writer();
      for (const quorum::MemberProgress& member : writer.get_members()) {
        status.members.push_back({member.address, member.is_working(kQuorumTimeout),
                                  writer.get_appended_count() - member.synced_count, member.last_error});
      }
      const SegmentArchiver& archiver = generation_appender_->get_archiver();
      const TimePoint now = get_current_time();
      status.unstored_bytes = archiver.get_unstored_bytes();
      status.unstored_age_ms = to_milliseconds(now - archiver.find_oldest_batch_time().value_or(now));
    }
    on_status_(std::move(status));
    co_await wait_for_log_nodes();
    co_await switched_.wait(get_current_time() + kStatusInterval);
  }
}

}  // namespace fstore
