#include "cluster/primary/sequencer.h"

#include "engine/reads/read_request.h"
#include "runtime/base/coverage.h"

namespace fstore {
namespace {

using Outcome = WriteResult::Outcome;

constexpr size_t kMutationOverheadBytes = 128;
constexpr size_t kMaxUnsequencedBytes = 256 * kMiB;
constexpr int kExpiryChecksPerTimeout = 20;
// The primary is overloaded once this many writes are queued for a checkpoint, the oldest for this fraction of the
// write timeout.
constexpr size_t kOverloadWriteCount = 1024;
constexpr int kOverloadTimeoutDivisor = 5;
constexpr const char* kOverloadReason = "writes arrive faster than checkpoints can store them";
constexpr const char* kThrottlingReason = "writes to this table arrive faster than they can be merged";
constexpr Duration kImportSliceGap = 500us;
constexpr Duration kCapacityPollInterval = 5ms;
// The control executor also commits segments and sends heartbeats, so a backlog is sequenced in batches.
constexpr size_t kBatchBytes = kMiB;

size_t estimate_overlay_bytes(const Transaction& transaction) {
  size_t byte_count = kMutationOverheadBytes;
  for (const Mutation& mutation : transaction) {
    byte_count += kMutationOverheadBytes + 2 * mutation.key.size() + mutation.value.size();
  }
  return byte_count;
}

bool is_condition(const Mutation& mutation) {
  return mutation.type == Mutation::Type::kExpectValue || mutation.type == Mutation::Type::kExpectAbsent;
}

RequestContext make_read_context(const Transaction& transaction, TimePoint deadline) {
  return {Priority::kRead, deadline, transaction.empty() ? kNoTenant : get_table_tenant(transaction.front().table)};
}

}  // namespace

Sequencer::Sequencer(const Replica& replica, LogWriter& writer, LogPublisher& publisher, WriteCredits& credits,
                     const SequencerOptions& options)
    : replica_(replica),
      writer_(writer),
      publisher_(publisher),
      credits_(credits),
      write_timeout_(options.write_timeout),
      overlay_limit_bytes_(options.overlay_limit_bytes),
      import_slice_table_count_(options.import_slice_table_count),
      reader_(replica.reclaimer),
      pack_checker_(replica.store) {
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  schema_ = {snapshot->names, snapshot->point.next_table_id, replica_.engine.get_leases()};
  tasks_.spawn(run_queue());
  tasks_.spawn(expire_writes());
}

void Sequencer::submit_write(ClientId client, Transaction transaction, Promise<WriteResult> reply) {
  is_overloaded_ = is_overloaded_ && !has_overlay_capacity();
  if (is_overloaded_) return reply.set_value({Outcome::kUnavailable, 0, kOverloadReason});
  if (unsequenced_bytes_ > kMaxUnsequencedBytes / 2) refuse_throttled_writes_if_many();
  if (unsequenced_bytes_ > kMaxUnsequencedBytes) {
    return reply.set_value({Outcome::kUnavailable, 0, "too many writes are waiting for the store"});
  }
  const size_t byte_count = estimate_overlay_bytes(transaction);
  const TimePoint deadline = get_current_time() + write_timeout_ - write_timeout_ / kExpiryChecksPerTimeout;
  unsequenced_bytes_ += byte_count;
  ++unanswered_count_;
  queue_.push_back({client, std::move(transaction), std::move(reply), deadline, byte_count});
  if (queue_.size() == 1) submitted_.notify_all();
}

Task<> Sequencer::run_queue() {
  size_t batch_bytes = 0;
  while (true) {
    if (queue_.empty()) {
      co_await submitted_.wait();
      batch_bytes = 0;
    } else if (!has_capacity()) {
      co_await wait_for_capacity();
    } else if (batch_bytes > kBatchBytes) {
      co_await yield_to_executor();
      batch_bytes = 0;
    } else {
      Write write = std::move(queue_.front());
      queue_.pop_front();
      batch_bytes += write.byte_count;
      const ClientId client = write.client;
      if (const auto entry = suspended_.find(client); entry != suspended_.end()) {
        if (std::ranges::any_of(write.transaction, is_condition)) tasks_.spawn(prefetch_conditions(write));
        entry->second.push_back(std::move(write));
      } else if (ConditionReader conditions = create_condition_reader();
                 ImportPackChecker::attaches_packs(write.transaction) || is_large_import(write) ||
                 try_sequence(write, conditions) != Attempt::kConsumed) {
        suspended_[client].push_back(std::move(write));
        tasks_.spawn(run_suspended_client(client));
      }
    }
  }
}

Task<> Sequencer::run_suspended_client(ClientId client) {
  for (std::deque<Write>& writes = suspended_.at(client); !writes.empty(); writes.pop_front()) {
    ConditionReader conditions = create_condition_reader();
    Write& write = writes.front();
    if (ImportPackChecker::attaches_packs(write.transaction)) co_await check_import_packs(write);
    if (is_large_import(write)) {
      co_await sequence_large_import(write);
      continue;
    }
    while (true) {
      while (write.reply && !has_capacity()) co_await wait_for_capacity();
      Signal& credits_changed = credits_.get_change_signal();
      const uint64_t generation = credits_changed.get_generation();
      const Attempt attempt = try_sequence(write, conditions);
      if (attempt == Attempt::kConsumed) break;
      if (attempt == Attempt::kMissingPages) {
        record_rare_branch("write suspended for a page");
        co_await fetch_condition_pages(write, conditions);
        continue;
      }
      record_rare_branch("write waits for a merge");
      throttled_clients_.insert(client);
      co_await credits_changed.wait_for_change(generation, write.deadline);
      throttled_clients_.erase(client);
      if (get_current_time() >= write.deadline) refuse_write(write, kThrottlingReason);
    }
  }
  suspended_.erase(client);
}

Task<> Sequencer::fetch_condition_pages(Write& write, ConditionReader& conditions) {
  if (!co_await conditions.reserve_memory({write.client}, write.deadline))
    co_return refuse_write(write, kMemoryTimeoutReason);
  const Status status = co_await conditions.fetch_missing_pages(make_read_context(write.transaction, write.deadline));
  if (status) co_return;
  replica_.errors.report_error("reading the row of a condition", status.error());
  refuse_write(write, "the row of a condition could not be read from the store");
}

Task<> Sequencer::check_import_packs(Write& write) {
  const Status status = co_await pack_checker_.check_packs(write.transaction, write.deadline);
  if (has_error_code(status, ErrorCode::kNotFound)) {
    write.missing_packs_error = status.error().message;
  } else if (!status) {
    refuse_write(write, status.error().message);
  }
}

bool Sequencer::is_large_import(const Write& write) const {
  return ImportPreparation::is_large_import(write.transaction, import_slice_table_count_);
}

// An expired write has lost its transaction, which the preparation points into.
Task<> Sequencer::sequence_large_import(Write& write) {
  while (write.reply && import_) co_await sleep_for(kCapacityPollInterval);
  if (!write.reply) co_return;
  record_rare_branch("import prepared in slices");
  ImportPreparation& import = import_.emplace(write.transaction, schema_.names);
  while (write.reply && !import.prepare_slice(import_slice_table_count_)) co_await sleep_for(kImportSliceGap);
  while (write.reply && !has_capacity()) co_await wait_for_capacity();
  ConditionReader conditions = create_condition_reader();
  const Attempt attempt = try_sequence(write, conditions, &import);
  FSTORE_CHECK(attempt == Attempt::kConsumed);
  import_.reset();
}

Task<> Sequencer::wait_for_capacity() {
  record_rare_branch("writes wait for the store or a checkpoint");
  co_await committed_.wait(get_current_time() + kCapacityPollInterval);
}

bool Sequencer::has_capacity() { return writer_.has_capacity() && has_overlay_capacity(); }

bool Sequencer::has_overlay_capacity() {
  const ReadSection section(reader_);
  const Snapshot& snapshot = *replica_.engine.get_readable_snapshot();
  // No checkpoint can shrink an empty overlay, so it has space whatever the limit.
  const bool is_overlay_empty = snapshot.point.position == snapshot.checkpoint.point.position && sequenced_.empty();
  return is_overlay_empty || snapshot.get_overlay_bytes() + sequenced_bytes_ < overlay_limit_bytes_;
}

Sequencer::Attempt Sequencer::try_sequence(Write& write, ConditionReader& conditions, ImportPreparation* import) {
  const ReadSection section(reader_);
  const Snapshot& snapshot = *replica_.engine.get_readable_snapshot();
  // Only a successor's checkpoint can move the engine past this writer.
  if (snapshot.point.next_slot.sequence != writer_.get_committed_sequence())
    refuse_write(write, "another node took over");
  if (!write.reply) return Attempt::kConsumed;

  publisher_.announce_operations(write.transaction.size());
  Validation validation =
      import != nullptr ? import->finish_validation(schema_, snapshot, conditions)
                        : validate_transaction(write.transaction, schema_, uncommitted_rows_, snapshot, conditions);
  if (std::holds_alternative<MissingPages>(validation)) return Attempt::kMissingPages;
  // Other failures take precedence: the packs of an import that has ended may have been deleted.
  if (!write.missing_packs_error.empty() && std::holds_alternative<ResolvedTransaction>(validation)) {
    validation = WriteResult{Outcome::kLeaseConflict, 0, write.missing_packs_error};
  }
  if (auto* resolved = std::get_if<ResolvedTransaction>(&validation)) {
    if (!credits_.try_consume_credits(resolved->record)) {
      const TimePoint now = get_current_time();
      if (now >= throttled_refusal_end_time_) return Attempt::kThrottled;
      throttled_refusal_end_time_ = now + write_timeout_;
      refuse_write(write, kThrottlingReason);
      return Attempt::kConsumed;
    }
    schema_ = std::move(resolved->schema);
    write.record = std::move(resolved->record);
    if (std::ranges::any_of(write.record, &Operation::changes_schema)) write.names = schema_.names;
    if (import_ && import == nullptr) import_->note_record(write.record);
    write.buffers = std::move(resolved->buffers);
    write.result.new_lease = resolved->new_lease;
    writer_.append_record(write.record);
    for (const Operation& operation : write.record) uncommitted_rows_.add_operation(operation);
  } else {
    write.result = std::get<WriteResult>(std::move(validation));
  }
  write.result.position = writer_.get_appended_position();
  write.sequence = writer_.request_segment();
  unsequenced_bytes_ -= write.byte_count;
  sequenced_bytes_ += write.byte_count;
  sequenced_.push_back(std::move(write));
  return Attempt::kConsumed;
}

ConditionReader Sequencer::create_condition_reader() {
  return {replica_.fetcher, replica_.client_memory.get_condition_pool(), row_versions_};
}

Task<> Sequencer::prefetch_conditions(const Write& write) {
  ConditionReader conditions = create_condition_reader();
  {
    const ReadSection section(reader_);
    validate_transaction(write.transaction, schema_, uncommitted_rows_, *replica_.engine.get_readable_snapshot(),
                         conditions);
  }
  co_await conditions.prefetch_missing_pages(make_read_context(write.transaction, write.deadline));
}

void Sequencer::reply_to_committed_writes() {
  for (; !sequenced_.empty() && sequenced_.front().sequence < writer_.get_committed_sequence();
       sequenced_.pop_front()) {
    Write& write = sequenced_.front();
    for (const Operation& operation : write.record) {
      uncommitted_rows_.remove_operation(operation);
      row_versions_.record_commit(operation);
    }
    sequenced_bytes_ -= write.byte_count;
    send_reply(write, std::move(write.result));
  }
  committed_.notify_all();
}

const TableNames* Sequencer::find_committed_names() const {
  const TableNames* names = nullptr;
  for (const Write& write : sequenced_) {
    if (write.sequence >= writer_.get_committed_sequence()) break;
    if (write.names) names = &*write.names;
  }
  return names;
}

Task<> Sequencer::expire_writes() {
  while (true) {
    co_await sleep_for(write_timeout_ / kExpiryChecksPerTimeout);
    const TimePoint now = get_current_time();
    const auto expire_unsequenced = [&](std::deque<Write>& writes) {
      for (auto write = writes.begin(); write != writes.end() && write->deadline <= now; ++write) {
        refuse_write(*write, "timeout while waiting for the store or a checkpoint");
      }
    };
    refuse_queue_if_overloaded();
    refuse_throttled_writes_if_many();
    expire_unsequenced(queue_);
    while (!queue_.empty() && !queue_.front().reply) queue_.pop_front();
    for (auto& [client, writes] : suspended_) expire_unsequenced(writes);
    for (Write& write : sequenced_) {
      if (write.deadline <= now) abandon_sequenced_write(write, "timeout while waiting for the store");
    }
  }
}

// A checkpoint that has fallen behind can take longer than the write timeout, and a queue would only delay the replies.
void Sequencer::refuse_queue_if_overloaded() {
  if (queue_.size() < kOverloadWriteCount || !writer_.has_capacity() || has_overlay_capacity()) return;
  const Duration waiting_time = write_timeout_ - (queue_.front().deadline - get_current_time());
  if (waiting_time < write_timeout_ / kOverloadTimeoutDivisor) return;
  record_rare_branch("writes refused because checkpoints are behind");
  is_overloaded_ = true;
  for (Write& write : queue_) refuse_write(write, kOverloadReason);
}

// A client with few writes in flight is slowed down. Many waiting writes mean that the clients do not slow down, and
// they would hold up the writes to other tables on the same connections, and use up the memory for everyone's.
void Sequencer::refuse_throttled_writes_if_many() {
  const TimePoint now = get_current_time();
  if (throttled_clients_.empty() || now < throttled_refusal_end_time_) return;
  size_t write_count = 0;
  TimePoint first_deadline = kNoDeadline;
  for (const ClientId client : throttled_clients_) {
    const std::deque<Write>& writes = suspended_.at(client);
    write_count += writes.size();
    first_deadline = std::min(first_deadline, writes.front().deadline);
  }
  const bool is_queue_old = write_timeout_ - (first_deadline - now) >= write_timeout_ / kOverloadTimeoutDivisor;
  if (unsequenced_bytes_ <= kMaxUnsequencedBytes / 2 && (write_count < kOverloadWriteCount || !is_queue_old)) return;
  record_rare_branch("writes refused because their merges are behind");
  throttled_refusal_end_time_ = now + write_timeout_;
  credits_.get_change_signal().notify_all();
}

void Sequencer::abort_writes() {
  tasks_.cancel_all();
  for (Write& write : sequenced_) abandon_sequenced_write(write, "another node took over");
  const WriteResult read_only{Outcome::kReadOnly};  // The successor is not verified yet.
  for (Write& write : queue_) send_reply(write, read_only);
  for (auto& [client, writes] : suspended_) {
    for (Write& write : writes) send_reply(write, read_only);
  }
}

void Sequencer::send_reply(Write& write, WriteResult result) {
  if (!write.reply) return;
  write.reply->set_value(std::move(result));
  write.reply.reset();
  --unanswered_count_;
}

// For a write that is not sequenced.
void Sequencer::refuse_write(Write& write, std::string reason) {
  if (!write.reply) return;
  unsequenced_bytes_ -= write.byte_count;
  write.transaction = {};
  send_reply(write, {Outcome::kUnavailable, 0, std::move(reason)});
}

void Sequencer::abandon_sequenced_write(Write& write, std::string reason) {
  const bool is_in_log = write.result.outcome == Outcome::kCommitted;
  send_reply(write, {is_in_log ? Outcome::kIndeterminate : Outcome::kUnavailable, 0, std::move(reason)});
}

}  // namespace fstore
