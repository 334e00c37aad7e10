#include "server/session/log_read_command.h"

#include <absl/cleanup/cleanup.h>

#include <array>
#include <map>

namespace fstore {
namespace {

// By ChangeKind.
constexpr auto kKindNames =
    std::to_array<std::string_view>({"put", "del", "expire", "create", "drop", "rename", "import"});
constexpr size_t kReplyHeaderBytes = 64;
// A node with an older proof of freshness may be cut off. It ends long waits, so that consumers can move to another.
constexpr Duration kMaxWaitingStaleness = 2s;

// A long wait consists of several requests to the feed, so it soon ends after its client has gone or lost its rights.
// Their length differs between clients, or consumers that have connected together would always wake together.
Duration get_wait_step(ClientId client) { return 1s + std::chrono::microseconds(client * 7919 % 500'000); }

// Returns the prefixes of the tables that start with `prefix` and are `readable`, in byte order.
std::vector<std::string> intersect_prefixes(const PrefixSet& readable, std::string_view prefix) {
  if (readable.contains_name(prefix)) return {std::string(prefix)};
  std::vector<std::string> prefixes;
  std::ranges::copy_if(readable.get_prefixes(), std::back_inserter(prefixes),
                       [&](std::string_view other) { return other.starts_with(prefix); });
  return prefixes;
}

void write_change(const SelectedChange& change, ReplyWriter writer) {
  const Change& source = *change.source;
  const bool has_key = change.kind <= ChangeKind::kExpire;
  const bool has_value = change.kind == ChangeKind::kPut || change.kind == ChangeKind::kRename;
  writer.write_array_header(source.deadline_ms != 0 ? 5 : 4);
  writer.write_string(kKindNames[static_cast<size_t>(change.kind)]);
  writer.write_string(change.get_table());
  has_key ? writer.write_string(source.key) : writer.write_nil();
  has_value ? writer.write_string(source.value) : writer.write_nil();
  if (source.deadline_ms != 0) writer.write_integer(source.deadline_ms);
}

class LogRead {
 public:
  LogRead(LogReadSession session, LogReadRequest request)
      : session_(session), worker_(session.worker), request_(std::move(request)), memory_(worker_.reads.memory) {}

  Task<> execute() {
    ReadSession& reads = session_.reader.get_session();
    reads.start_command_wait();
    const absl::Cleanup wait_end([&] { reads.finish_command_wait(); });
    if (!select_prefixes() || !admit_request()) co_return;
    for (Position cursor = request_.cursor;;) {
      const TimePoint wait_deadline = start_time_ + reads.limit_wait_timeout(request_.timeout);
      FeedBatch batch = co_await worker_.context.node.read_changes(
          {cursor, prefixes_, max_record_count_,
           std::min(wait_deadline, get_current_time() + get_wait_step(session_.client)), get_queue_tenant(),
           worker_.tenants.get_settings(get_queue_tenant()).weight});
      const TimePoint now = get_current_time();
      if (batch.next_cursor != cursor || batch.is_at_end) progress_time_ = now;
      const bool is_final = is_final_batch(batch, now >= wait_deadline || is_node_stale(now), now);
      if (is_final && !batch.refusal) {
        const size_t reply_bytes = kReplyHeaderBytes + batch.max_encoded_bytes;
        if (!memory_.try_grow(reply_bytes, get_memory_owner())) {
          cursor = batch.changes.empty() ? batch.next_cursor : batch.get_cursor_before_changes();
          max_record_count_ = std::max<size_t>(batch.record_count, 1);
          batch = {};
          if (co_await wait_for_memory(reply_bytes)) continue;
          co_return session_.reader.refuse_read(Refusal::kUnavailable, kMemoryTimeoutReason);
        }
        co_await encode_reply(batch);
      }
      if (session_.login.refresh_user()) {
        reply_ = {};
        if (!select_prefixes()) co_return;
      } else if (is_final) {
        co_return append_reply(batch);
      } else {
        cursor = batch.next_cursor;
      }
      reads.record_long_command_wait();
    }
  }

 private:
  void reject_request(std::string_view message) {
    ReplyWriter(session_.replies.get_tail(), session_.protocol).write_error(message);
    worker_.counters.denied_requests.increment();
  }

  // These five return false after they have replied with an error.
  bool select_prefixes() {
    prefixes_ = intersect_prefixes(session_.login.get_permissions().get_readable_tables(), request_.prefix);
    if (!prefixes_.empty()) return true;
    reject_request(
        session_.login.is_authenticated()
            ? fmt::format("NOPERM this user has no right to read tables with prefix {}", quote_text(request_.prefix))
            : "NOAUTH Authentication required.");
    return false;
  }

  bool admit_request() {
    return check_limit(TenantLimit::kReadBytes) &&
           try_charge_tenants(TenantLimit::kReads, std::vector<size_t>(prefixes_.size(), 1));
  }

  bool check_limit(TenantLimit limit) {
    if (!worker_.tenants.limits_any_tenant(limit)) return true;
    return std::ranges::all_of(prefixes_, [&](std::string_view prefix) {
      const TenantId tenant = get_tenant(prefix);
      return tenant == kNoTenant ||
             worker_.tenants.get_registry().is_within_rate(tenant, limit, worker_.tenants.get_settings(tenant),
                                                           get_current_time()) ||
             refuse_for_limit(prefix, limit);
    });
  }

  // `amounts` are by prefix. As for a read of rows, concurrent requests do not all pass a limit.
  bool try_charge_tenants(TenantLimit limit, const std::vector<size_t>& amounts) {
    if (!worker_.tenants.limits_any_tenant(limit)) return true;
    std::map<TenantId, std::pair<std::string_view, size_t>> charges;  // A prefix of the tenant, and its sum.
    for (size_t index = 0; index < prefixes_.size(); ++index) {
      if (prefixes_[index].empty() || amounts[index] == 0) continue;
      auto& [prefix, amount] = charges[get_tenant(prefixes_[index])];
      prefix = prefixes_[index];
      amount += amounts[index];
    }
    // Checking all first keeps a refused request from being charged to some, unless another thread intervenes.
    if (charges.size() > 1 && !check_limit(limit)) return false;
    return std::ranges::all_of(charges, [&](const auto& entry) {
      const auto& [tenant, charge] = entry;
      return worker_.tenants.get_registry().try_record_usage(tenant, limit, worker_.tenants.get_settings(tenant),
                                                             charge.second, get_current_time()) ||
             refuse_for_limit(charge.first, limit);
    });
  }

  bool refuse_for_limit(std::string_view prefix, TenantLimit limit) {
    session_.reader.refuse_read(Refusal::kUnavailable,
                                describe_exceeded_limit(worker_.tenants.get_tenant_name(prefix), limit,
                                                        worker_.tenants.get_settings(get_tenant(prefix))));
    return false;
  }

  // A consumer of all tables belongs to no tenant, so that one tenant's limit does not delay the others' changes.
  [[nodiscard]] TenantId get_tenant(std::string_view prefix) const {
    return prefix.empty() ? kNoTenant : get_tenant_id(worker_.tenants.get_tenant_name(prefix));
  }

  [[nodiscard]] bool is_node_stale(TimePoint now) const {
    const ReadSection section(worker_.reads.reader);
    const Snapshot* snapshot = worker_.reads.engine.get_readable_snapshot();
    return snapshot != nullptr && snapshot->freshness.acknowledged.time < now - kMaxWaitingStaleness;
  }

  [[nodiscard]] bool is_final_batch(const FeedBatch& batch, bool has_wait_ended, TimePoint now) const {
    if (batch.refusal == Refusal::kBehind || batch.refusal == Refusal::kLoading) return has_wait_ended;
    if (batch.refusal || !batch.changes.empty()) return true;
    if (has_wait_ended && (batch.is_at_end || batch.next_cursor != request_.cursor)) return true;
    return now - progress_time_ >= worker_.context.options.page_fetch_timeout;
  }

  // As for a read of several tables, it is the tenant of the first.
  [[nodiscard]] TenantId get_queue_tenant() const { return get_tenant(prefixes_.front()); }
  [[nodiscard]] MemoryOwner get_memory_owner() const { return {session_.client, get_queue_tenant()}; }

  // Returns false once the request has waited for kMemoryTimeout in all.
  Task<bool> wait_for_memory(size_t byte_count) {
    const TimePoint wait_start_time = get_current_time();
    const bool is_granted = co_await memory_.wait_to_grow(byte_count, get_memory_owner(), start_time_,
                                                          wait_start_time + kMemoryTimeout - memory_wait_duration_);
    progress_time_ = get_current_time();
    memory_wait_duration_ += progress_time_ - wait_start_time;
    co_return is_granted;
  }

  Task<> encode_reply(const FeedBatch& batch) {
    const TenantId tenant = get_queue_tenant();
    size_t remaining_bytes = kReplyHeaderBytes + batch.max_encoded_bytes;
    const CpuFlow flow{get_bulk_flow_id(tenant), worker_.tenants.get_settings(tenant).weight};
    byte_counts_.assign(prefixes_.size(), 0);
    std::string& output = reply_.get_tail();
    ReplyWriter writer(output, session_.protocol);
    output.reserve(std::min(remaining_bytes, kChunkBytes));
    writer.write_array_header(2);
    writer.write_integer(batch.next_cursor);
    writer.write_array_header(batch.record_count);
    for (auto change = batch.changes.begin(), record_end = change; change != batch.changes.end(); ++change) {
      const size_t max_bytes = change->get_max_encoded_bytes();
      if (output.size() + max_bytes > output.capacity()) {
        reply_.seal_tail();
        co_await worker_.reads.turns.wait_for_turn(flow);
        worker_.reads.turns.record_work(kTurnBytes, flow, get_current_time());
        output.reserve(std::max(max_bytes, std::min(remaining_bytes, kChunkBytes)));
      }
      remaining_bytes -= max_bytes;
      const size_t offset = output.size();
      if (change == record_end) {
        const Position position = change->source->position;
        while (record_end != batch.changes.end() && record_end->source->position == position) ++record_end;
        writer.write_array_header(2);
        writer.write_integer(position);
        writer.write_array_header(record_end - change);
      }
      write_change(*change, writer);
      byte_counts_[change->prefix_index] += output.size() - offset;
    }
  }

  void append_reply(const FeedBatch& batch) {
    if (batch.refusal) return session_.reader.refuse_read(*batch.refusal, batch.reason, batch.store_error);
    if (batch.next_cursor == request_.cursor && !batch.is_at_end) {
      return session_.reader.refuse_read(Refusal::kUnavailable,
                                         "the node is still reading the history up to the cursor; repeat the request");
    }
    if (!try_charge_tenants(TenantLimit::kReadBytes, byte_counts_)) return;
    for (size_t index = 0; index < prefixes_.size(); ++index) {
      if (prefixes_[index].empty()) continue;
      worker_.tenant_counter.count_read(worker_.tenants.get_tenant_name(prefixes_[index]), byte_counts_[index]);
    }
    ReadSession& reads = session_.reader.get_session();
    if (!reads.is_in_snapshot()) reads.advance_position(batch.next_cursor);
    session_.replies.append_buffer(reply_);
    session_.replies.get_memory().merge(memory_);
    session_.replies.release_unused_memory();
  }

  // Encoding and sending it take about one turn.
  static constexpr size_t kChunkBytes = 64 * kKiB;

  LogReadSession session_;
  SessionWorker& worker_;
  const LogReadRequest request_;
  const TimePoint start_time_ = get_current_time();
  TimePoint progress_time_ = start_time_;
  Duration memory_wait_duration_{};
  size_t max_record_count_ = request_.limit;  // A repeated batch is no larger than its reservation.
  std::vector<std::string> prefixes_;
  std::vector<size_t> byte_counts_;  // Of the reply, by prefix.
  OutputBuffer reply_;
  MemoryReservation memory_;
};

}  // namespace

Task<> complete_log_read(LogReadSession session, LogReadRequest request) {
  LogRead read(session, std::move(request));
  co_await read.execute();
}

}  // namespace fstore
