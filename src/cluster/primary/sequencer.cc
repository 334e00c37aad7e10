#include "cluster/primary/sequencer.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "admission/tenant_prefix.h"
#include "admission/turn_scheduler.h"
#include "cluster/checkpoint/merge_backlog.h"
#include "cluster/primary/lease_request.h"
#include "cluster/primary/tenant_limiter.h"
#include "runtime/base/coverage.h"
#include "runtime/base/prefetch.h"

namespace fstore {
namespace {

using Outcome = WriteResult::Outcome;

constexpr size_t kLogBytesPerCpuCost = 256;
constexpr int kChecksPerTimeout = 20;
constexpr size_t kPrefetchDistance = 4;  // In writes.
constexpr size_t kWritesPerBacklogTurn = 32;
constexpr size_t kRestartedPrefetchDistance = 64;  // In writes.
constexpr Duration kTenantSizesPollInterval = 20ms;
// A tenant overloads the checkpoints once this many writes wait for its share, one for this fraction of the timeout.
constexpr size_t kOverloadWriteCount = 1024;
constexpr int kOverloadTimeoutDivisor = 5;
// Refusals do not prolong an overload: clients that the merges pace always have a write that would wait briefly.
constexpr Duration kMinOverloadDuration = 3s;
// The checkpointer also renews credits without a checkpoint.
constexpr Duration kCreditPollInterval = 100ms;
constexpr ClientId kExpirerClient = UINT64_MAX - 1;
constexpr size_t kMaxExpirerBytes = 2 * kMiB;
constexpr size_t kExpiryOverheadBytes = 128;

// One write takes less than half, so that others are on their way to the store beside it.
size_t compute_log_cost(const TransactionSize& size) {
  return std::min(size.overlay_bytes + kLogBytesPerCpuCost * size.cpu_cost, kLogCapacityBytes / 2 - 1);
}

tl::unexpected<Error> make_refusal(std::string_view reason) {
  return make_error(ErrorCode::kUnavailable, "{}", reason);
}

void count_written_rows(const LogRecord& record, WriteResult& result) {
  for (const Operation& operation : record) {
    if (!operation.changes_row()) continue;
    ++result.written_row_count;
    result.written_bytes += operation.key.size() + operation.value.size();
  }
}

// Fails `transaction` if it drops the tables of a prefix across tenants without MULTITENANT.
std::optional<WriteResult> find_prefix_conflict(const Transaction& transaction, const TransactionSize& size,
                                                TenantView& tenants) {
  if (!size.drops_other_tables) return std::nullopt;
  const TenantRule& rule = tenants.get_registry().get_rule();
  for (const Mutation& mutation : transaction) {
    if (mutation.type != Mutation::Type::kDropOtherTables || contains_tenant_name(mutation.key, rule) ||
        decode_valid_value<PrefixDropRequest>(mutation.value).allows_multiple_tenants) {
      continue;
    }
    return WriteResult{Outcome::kLeaseConflict, 0,
                       fmt::format("PREFIX {:?} is not limited to one tenant; end it with a tenant's whole name and "
                                   "separator, or add MULTITENANT",
                                   mutation.key)};
  }
  return std::nullopt;
}

// An excess can last until a slow client has received its old values. It is charged to a separate flow, so that the
// other clients of its tenant keep their share meanwhile.
void separate_excess_from_tenant(MemoryQueue& queue, MemoryOwner owner) {
  if (queue.is_exceeded_by(owner) &&
      queue.try_acquire_bytes(0, MemoryOwner{owner.client, get_bulk_flow_id(owner.tenant)}))
    queue.release_bytes(0, owner.client);  // Grants the memory to the waiters.
}

// Other failures take precedence: the packs of an import that has ended may have been deleted.
void fail_if_packs_are_missing(const Status& packs, Validation& validation) {
  if (!packs && std::holds_alternative<ResolvedTransaction>(validation))
    validation = WriteResult{Outcome::kLeaseConflict, 0, packs.error().message};
}

}  // namespace

Sequencer::Sequencer(const Replica& replica, LogWriter& writer, CheckpointFeedback& feedback, TenantRegistry& tenants,
                     FairSemaphore& log_capacity, const SequencerOptions& options)
    : replica_(replica),
      writer_(writer),
      feedback_(feedback),
      tenants_(tenants),
      write_timeout_(options.write_timeout),
      checkpoint_options_(options.checkpoint),
      reader_(replica.reclaimer),
      pack_checker_(replica.store, replica.errors, replica.roots.get_own_first_slot().term),
      deadlines_(*replica.engine.get_snapshot()),
      logged_time_ms_(replica.engine.get_snapshot()->log_time_ms),
      overlay_shares_(options.overlay_limit_bytes),
      log_capacity_(log_capacity) {
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  const TableId min_table_id = replica.roots.get_newest_root()->get_min_table_id();
  schema_ = {snapshot->names, std::max(snapshot->point.next_table_id, min_table_id), snapshot->leases};
  if (replica.roots.get_own_first_slot().term > 1) schema_.min_table_id = min_table_id;
  if (snapshot->point.position > snapshot->checkpoint.point.position) {
    uncheckpointed_.emplace_back(snapshot->point.position,
                                 overlay_shares_.reserve_unowned(snapshot->get_overlay_bytes()));
  }
  tasks_.spawn(release_checkpointed_overlay());
  tasks_.spawn(watch_waiting_writes());
}

void Sequencer::submit_write(ClientId client, Transaction transaction, Promise<WriteResult> reply, TimePoint start_time,
                             Term term, Position token) {
  const auto named =
      std::ranges::find_if(transaction, [](const Mutation& mutation) { return !mutation.table.empty(); });
  const TenantId tenant =
      named != transaction.end() ? get_tenant_id(tenants_.get_tenant_name(named->table)) : kNoTenant;
  const RequestContext request{.priority = Priority::kRead,
                               .deadline = start_time + write_timeout_ - write_timeout_ / kChecksPerTimeout,
                               .tenant = tenant,
                               .weight = tenants_.get_settings(tenant).weight};
  const TransactionSize size = measure_transaction(transaction);
  const auto [entry, is_new] = clients_.try_emplace(client, Client{client});
  Write& write = entry->second.writes.emplace_back(
      Write{std::move(transaction), std::move(reply), request, size, client, start_time, term, token});
  ++unanswered_count_;
  if (is_new) {
    client_tasks_.spawn(run_client(entry->second));
  } else if (size.reads_rows && !is_large(write)) {
    write.prefetch = std::make_unique<Prefetch>(*this);
    write.prefetch->conditions.set_prefetching(true);
    write.prefetch->task.spawn(prefetch_conditions(write, write.prefetch->conditions));
  }
}

Task<> Sequencer::run_client(Client& client) {
  for (size_t count = 1; !client.writes.empty(); client.writes.pop_front(), ++count) {
    if (count % kWritesPerBacklogTurn == 0) co_await wait_for_backlog_turn(client.writes.front().request);
    const Status status = co_await sequence_first_write(client);
    if (!status) send_reply(client.writes.front().reply, {Outcome::kUnavailable, 0, status.error().message});
  }
  clients_.erase(clients_.find(client.id));
}

// One client at a time works off the writes that have queued behind a wait, and the executor's other work runs in
// between. Otherwise, the end of such a wait would delay all other tenants.
Task<> Sequencer::wait_for_backlog_turn(const RequestContext& request) {
  const Result<FairSemaphore::Permit> permit = co_await backlog_turn_.acquire_permit(request);
  co_await yield_to_executor();
}

Task<Status> Sequencer::sequence_first_write(Client& client) {
  Write& write = client.writes.front();
  if (auto conflict = find_prefix_conflict(write.transaction, write.size, tenants_)) {
    append_write(std::move(write), {{}, std::move(*conflict)}, std::nullopt);
    co_return Status();
  }
  if (!feedback_.tenant_sizes.is_complete() && needs_tenant_sizes(write.transaction, tenants_))
    FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_tenant_sizes(write.request.deadline));
  if (const auto reason = charge_tenant_limits(write.transaction, tenants_, feedback_.tenant_sizes,
                                               replica_.roots.get_newest_root()->checkpoint.id, get_current_time())) {
    co_return make_refusal(*reason);
  }
  Status packs;
  if (write.size.changes_schema && ImportPackChecker::attaches_packs(write.transaction)) {
    packs = co_await pack_checker_.check_packs(write.transaction, *schema_.leases, write.request.deadline);
    if (!packs && packs.error().code != ErrorCode::kNotFound) co_return packs;
  }

  MemoryQueue& condition_queue = replica_.client_memory.get_condition_pool()->get_queue();
  if (write.size.reads_rows && condition_queue.is_exceeded_by(write.get_memory_owner()) &&
      !co_await condition_queue.wait_until_excess_ends(write.get_memory_owner(), write.request.deadline)) {
    co_return make_refusal(kMemoryTimeoutReason);
  }
  const std::unique_ptr<Prefetch> prefetch = std::move(write.prefetch);
  if (prefetch) co_await prefetch->task.join();
  ConditionReader own_conditions = create_condition_reader();
  ConditionReader& conditions = prefetch ? prefetch->conditions : own_conditions;
  // Until its old values are reserved, a validation only measures the large ones, as a prefetch does. So a transaction
  // that fails copies none.
  conditions.set_prefetching(true);
  while (true) {
    std::optional<OverlayShares::Reservation> overlay =
        overlay_shares_.try_reserve({write.request.tenant, client.id}, write.size.overlay_bytes);
    if (!overlay) {
      record_rare_branch("write waits for its share of the overlay");
      FSTORE_CO_RETURN_IF_ERROR(
          co_await wait_for_checkpoint(client, "writes arrive faster than checkpoints can store them"));
      continue;
    }
    Task<Result<Turn>> validation =
        is_large(write) ? validate_in_slices(write, conditions) : validate_at_once(write, conditions);
    Result<Turn> turn = co_await validation;
    FSTORE_CO_RETURN_IF_ERROR(turn);
    // Only a successor's checkpoint can move the engine past this writer.
    if (replica_.engine.get_snapshot()->point.position != writer_.get_committed_position()) {
      co_return make_refusal("another node took over");
    }
    // As for every failure, the reply waits for a proof that no successor has issued that position.
    if (write.token != 0 && !has_position(write.token)) {
      turn->validation =
          WriteResult{Outcome::kDiverged, 0,
                      fmt::format("this database lacks the write at position {}; start a new session", write.token)};
    }
    if (std::holds_alternative<MissingPages>(turn->validation)) {
      overlay.reset();
      *turn = {};
      restart_prefetches(client);
      FSTORE_CO_RETURN_IF_ERROR(co_await fetch_condition_pages(client, conditions));
      continue;
    }
    fail_if_packs_are_missing(packs, turn->validation);
    const auto* resolved = std::get_if<ResolvedTransaction>(&turn->validation);
    if (resolved != nullptr && resolved->copied_bytes > write.size.copied_bytes) {
      const size_t copied_bytes = resolved->copied_bytes;
      overlay.reset();
      *turn = {};
      FSTORE_CO_RETURN_IF_ERROR(co_await reserve_copied_bytes(write, copied_bytes));
      separate_excess_from_tenant(condition_queue, write.get_memory_owner());
      conditions.set_prefetching(false);
      continue;
    }
    const bool lacks_credits = resolved != nullptr && needs_first_credits(resolved->record);
    const std::optional<WriteCredits::Demand> unmet_demand =
        resolved != nullptr && !lacks_credits
            ? feedback_.credits.consume_credits(resolved->record, client.id, get_current_time())
            : std::nullopt;
    if (!lacks_credits && !unmet_demand) {
      append_write(std::move(write), std::move(*turn), std::move(overlay));
      co_return Status();
    }
    record_rare_branch("write waits for a merge");
    overlay.reset();
    *turn = {};
    FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_credit(client, unmet_demand));
  }
}

// Without `demand`, it waits for the first credits of the term.
Task<Status> Sequencer::wait_for_credit(Client& client, std::optional<WriteCredits::Demand> demand) {
  while (demand ? !feedback_.credits.has_credit(*demand, get_current_time()) : !feedback_.tenant_sizes.is_complete()) {
    const TimePoint now = get_current_time();
    FSTORE_CO_RETURN_IF_ERROR(co_await wait_for_checkpoint(
        client, "writes to this table arrive faster than they can be merged",
        std::min(feedback_.credits.get_next_release_time(now), now + kCreditPollInterval)));
  }
  co_return Status();
}

// No table has a credit until the checkpointer has read the catalog. Without this check, each takeover would let a
// table that is at its limit add a run.
bool Sequencer::needs_first_credits(const LogRecord& record) const {
  if (feedback_.tenant_sizes.is_complete()) return false;
  const std::shared_ptr<const Snapshot> snapshot = replica_.engine.get_snapshot();
  return std::ranges::any_of(record, [&](const Operation& operation) {
    const TableHandle* handle = operation.changes_row() ? snapshot->handles.find(operation.table) : nullptr;
    return handle != nullptr && exceeds_takeover_tolerance(handle->descriptor, checkpoint_options_);
  });
}

Task<Result<Sequencer::Turn>> Sequencer::validate_at_once(const Write& write, ConditionReader& conditions) {
  while (true) {
    if (get_current_time() >= write.request.deadline)
      co_return make_refusal("timeout while waiting for earlier writes");
    Result<FairSemaphore::Permit> permit =
        co_await log_capacity_.acquire_permit(write.request, compute_log_cost(write.size));
    FSTORE_CO_RETURN_IF_ERROR(permit);
    if (preparation_ == nullptr || !preparation_->conflicts_with(write.transaction)) {
      update_time();
      const ReadSection section(reader_);
      const Snapshot& snapshot = *replica_.engine.get_readable_snapshot();
      co_return Turn{std::move(*permit),
                     validate_transaction(write.transaction, schema_, uncommitted_rows_, snapshot, conditions)};
    }
    record_rare_branch("write waits for a large transaction");
    *permit = {};
    co_await preparation_ended_.wait(write.request.deadline);
  }
}

Task<Result<Sequencer::Turn>> Sequencer::validate_in_slices(const Write& write, ConditionReader& conditions) {
  const Result<FairSemaphore::Permit> preparation_permit =
      co_await preparation_turn_.acquire_permit(write.request, write.size.cpu_cost);
  FSTORE_CO_RETURN_IF_ERROR(preparation_permit);
  record_rare_branch("transaction validated in slices");
  update_time();
  TransactionPreparation preparation(write.transaction, write.size, replica_.slices.cost, schema_, uncommitted_rows_,
                                     conditions);
  preparation_ = &preparation;
  const absl::Cleanup end_preparation = [this] {
    preparation_ = nullptr;
    preparation_ended_.notify_all();
  };
  // The first pause lets the writes proceed that the previous preparation has held up.
  for (bool is_prepared = false; !is_prepared;) {
    co_await sleep_for(replica_.slices.pause);
    if (get_current_time() >= write.request.deadline)
      co_return make_refusal("timeout while validating the transaction");
    const ReadSection section(reader_);
    is_prepared = preparation.prepare_slice(*replica_.engine.get_readable_snapshot());
  }
  Result<FairSemaphore::Permit> permit =
      co_await log_capacity_.acquire_permit(write.request, compute_log_cost(write.size));
  FSTORE_CO_RETURN_IF_ERROR(permit);
  co_return Turn{std::move(*permit), preparation.finish_validation()};
}

Task<Status> Sequencer::fetch_condition_pages(const Client& client, ConditionReader& conditions) const {
  record_rare_branch("write suspended for a page");
  const Write& write = client.writes.front();
  if (!co_await conditions.reserve_memory(write.get_memory_owner(), write.request.deadline))
    co_return make_refusal(kMemoryTimeoutReason);
  const Status status = co_await conditions.fetch_missing_pages(write.request);
  if (status) co_return status;
  replica_.errors.report_error("reading the row of a condition", status.error());
  co_return make_refusal(get_current_time() >= write.request.deadline
                             ? "timeout while reading the rows of conditions from the store"
                             : "the row of a condition could not be read from the store");
}

Task<Status> Sequencer::wait_for_tenant_sizes(TimePoint deadline) const {
  while (!feedback_.tenant_sizes.is_complete()) {
    if (get_current_time() + kTenantSizesPollInterval >= deadline)
      co_return make_refusal("timeout while reading the catalog, which the limit stored-bytes needs");
    co_await sleep_for(kTenantSizesPollInterval);
  }
  co_return Status();
}

// Only a validation finds how large the old values are. The next one then takes more of the overlay and of the log.
Task<Status> Sequencer::reserve_copied_bytes(Write& write, size_t byte_count) const {
  byte_count += byte_count / 8;  // This bounds the repetitions if the values keep growing.
  write.size.overlay_bytes += byte_count - std::exchange(write.size.copied_bytes, byte_count);
  write.copy_memory = std::make_shared<MemoryReservation>(replica_.client_memory.get_condition_pool());
  const size_t memory_bytes = 2 * byte_count;  // The result, and the reply that is encoded from it.
  const MemoryOwner owner = write.get_memory_owner();
  const TimePoint deadline = write.request.deadline;
  if (write.copy_memory->try_grow(memory_bytes, owner) ||
      co_await write.copy_memory->wait_to_grow(memory_bytes, owner, deadline, deadline)) {
    co_return Status();
  }
  co_return make_refusal(kMemoryTimeoutReason);
}

// It also resumes at `wakeup_time`, and may resume earlier.
Task<Status> Sequencer::wait_for_checkpoint(Client& client, std::string_view reason, TimePoint wakeup_time) {
  const RequestContext& request = client.writes.front().request;
  if (overloading_tenants_.contains(request.tenant)) client.overloading_tenant = request.tenant;
  const bool is_overloading = client.overloading_tenant && overloading_tenants_.contains(*client.overloading_tenant);
  if (is_overloading || get_current_time() >= request.deadline) co_return make_refusal(reason);
  client.is_waiting_for_checkpoint = true;
  co_await checkpoint_waiters_.wait(std::min(request.deadline, wakeup_time));
  client.is_waiting_for_checkpoint = false;
  co_return Status();
}

void Sequencer::append_write(Write&& write, Turn&& turn, std::optional<OverlayShares::Reservation>&& overlay) {
  SequencedWrite& sequenced = sequenced_.emplace_back(std::move(write), std::move(turn.log_permit));
  if (auto* resolved = std::get_if<ResolvedTransaction>(&turn.validation)) {
    sequenced.result = std::move(resolved->result);
    sequenced.record = std::move(resolved->record);
    sequenced.buffers = std::move(resolved->buffers);
    count_written_rows(sequenced.record, sequenced.result);
    for (const auto& [table, byte_count] : resolved->copied_bytes_by_table) {
      const TenantId tenant = get_tenant_id(tenants_.get_tenant_name(table));
      tenants_.get_registry().record_usage(tenant, TenantLimit::kWriteBytes, tenants_.get_settings(tenant), byte_count,
                                           get_current_time());
    }
    if (resolved->changes_schema) {
      schema_ = std::move(resolved->schema);
      schema_.time = time_;
      sequenced.names = schema_.names;
      if (preparation_ != nullptr) preparation_->note_record(sequenced.record);
    }
    sequenced.has_deadlines = resolved->has_deadlines;
    if (sequenced.has_deadlines || sequenced.names)
      deadlines_.note_sequenced_record(sequenced.record, sequenced.has_deadlines);
    if (!sequenced.record.empty() || sequenced.write.size.needs_position) {
      uncommitted_rows_.add_record(sequenced.record, resolved->is_sorted);
      sequenced_bytes_ += sequenced.write.size.overlay_bytes;
      uncheckpointed_.emplace_back(append_record(sequenced.record), std::move(*overlay));
    }
  } else {
    sequenced.result = std::get<WriteResult>(std::move(turn.validation));
  }
  // The reply may show that a row has expired, so its position needs a log time at which that is true.
  if (sequenced.write.size.reads_rows && time_.log_time_ms > logged_time_ms_ &&
      deadlines_.may_have_expired_rows(time_.log_time_ms)) {
    append_record({});
  }
  sequenced.result.position = writer_.get_appended_position();
  sequenced.batch_index = writer_.request_batch();
}

Position Sequencer::append_record(const LogRecord& record) {
  // A node that waits for the time in SNAPSHOT.BEGIN does not know that the last deadline is gone.
  const bool needs_time = deadlines_.has_deadlines() || (record.empty() && sequenced_.back().expirer_bytes > 0);
  if (time_.log_time_ms == logged_time_ms_ || !needs_time) return writer_.append_record(record);
  clock_.mark_in_use();
  logged_time_ms_ = time_.log_time_ms;
  return writer_.append_record(record, logged_time_ms_);
}

uint64_t Sequencer::update_time() {
  const TimePoint now = get_current_time();
  const WriteTime time = clock_.read_time({now, get_wall_time_ms(), replica_.store.get_dates().find_range(now)});
  const bool is_held = preparation_ != nullptr && !preparation_->allows_log_time(time.log_time_ms);
  schema_.time = time_ = {is_held ? time_.log_time_ms : time.log_time_ms, time.clock_ms};
  return time_.log_time_ms;
}

void Sequencer::advance_log_time() {
  if (expirer_bytes_ == 0 && time_.log_time_ms > logged_time_ms_) append_expirer_record({}, {}, kExpiryOverheadBytes);
}

bool Sequencer::try_expire_rows(TableId table, std::vector<std::string> keys) {
  LogRecord record;
  std::forward_list<std::string> buffers;
  size_t byte_count = 0;
  for (std::string& key : keys) {
    if (uncommitted_rows_.find_operation(table, key) != nullptr) continue;
    byte_count += kExpiryOverheadBytes + 2 * key.size();
    record.push_back({OperationType::kExpireRow, table, buffers.emplace_front(std::move(key))});
  }
  if (record.empty()) return true;
  if (expirer_bytes_ >= kMaxExpirerBytes) return false;
  std::optional<OverlayShares::Reservation> overlay =
      overlay_shares_.try_reserve({kNoTenant, kExpirerClient}, byte_count);
  if (!overlay || feedback_.credits.consume_credits(record, kExpirerClient, get_current_time())) return false;
  record_rare_branch("expired rows deleted");
  replica_.engine.get_expiry_statistics().expired_row_count += record.size();
  append_expirer_record(std::move(record), std::move(buffers), byte_count);
  sequenced_bytes_ += byte_count;
  uncheckpointed_.emplace_back(writer_.get_appended_position(), std::move(*overlay));
  return true;
}

void Sequencer::append_expirer_record(LogRecord record, std::forward_list<std::string> buffers, size_t byte_count) {
  SequencedWrite& entry = sequenced_.emplace_back();
  entry.record = std::move(record);
  entry.buffers = std::move(buffers);
  entry.expirer_bytes = byte_count;
  expirer_bytes_ += byte_count;
  uncommitted_rows_.add_record(entry.record, /*is_sorted=*/false);
  append_record(entry.record);
  entry.batch_index = writer_.request_batch();
}

bool Sequencer::has_position(Position position) const {
  return writer_.has_appended(position) && replica_.engine.get_snapshot()->position_gaps->find_gap(position) == nullptr;
}

bool Sequencer::is_large(const Write& write) const {
  return write.size.drops_other_tables || (write.size.cpu_cost > replica_.slices.cost && write.transaction.size() > 1);
}

ConditionReader Sequencer::create_condition_reader() {
  return {replica_.fetcher, replica_.client_memory.get_condition_pool(), row_versions_};
}

Task<> Sequencer::prefetch_conditions(const Write& write, ConditionReader& conditions) {
  do {
    const ReadSection section(reader_);
    validate_transaction(write.transaction, schema_, uncommitted_rows_, *replica_.engine.get_readable_snapshot(),
                         conditions);
  } while (co_await conditions.prefetch_missing_pages(write.request));
}

// The prefetches of a backlog can exceed their memory. Reading those rows one by one would keep the backlog growing.
void Sequencer::restart_prefetches(Client& client) {
  for (Write& write : client.writes | std::views::take(kRestartedPrefetchDistance)) {
    if (!write.prefetch || !write.prefetch->conditions.lacks_prefetch_memory()) continue;
    write.prefetch->task.spawn(prefetch_conditions(write, write.prefetch->conditions));
    if (write.prefetch->conditions.lacks_prefetch_memory()) return;
  }
}

void Sequencer::reply_to_committed_writes() {
  for (; !sequenced_.empty() && sequenced_.front().batch_index < writer_.get_committed_batch_count();
       sequenced_.pop_front()) {
    if (sequenced_.size() > kPrefetchDistance) {
      const SequencedWrite& later = sequenced_[kPrefetchDistance];
      prefetch_bytes(later.record.data(), sizeof(Operation));
      prefetch_bytes(later.write.transaction.data(), sizeof(Mutation));
    }
    SequencedWrite& sequenced = sequenced_.front();
    uncommitted_rows_.remove_record(sequenced.record);
    row_versions_.record_commit(sequenced.record);
    if (sequenced.has_deadlines || sequenced.names)
      deadlines_.note_committed_record(sequenced.record, sequenced.has_deadlines);
    expirer_bytes_ -= sequenced.expirer_bytes;
    // Freeing a million mutations would delay the next replies.
    if (is_large(sequenced.write)) {
      replica_.reclaimer.retire(std::make_shared<Transaction>(std::move(sequenced.write.transaction)));
    } else {
      sequenced.result.transaction = std::move(sequenced.write.transaction);
    }
    sequenced.result.old_value_memory = std::move(sequenced.write.copy_memory);
    send_reply(sequenced.write.reply, std::move(sequenced.result));
  }
}

const TableNames* Sequencer::find_batch_names() const {
  const TableNames* names = nullptr;
  for (const SequencedWrite& sequenced : sequenced_) {
    if (sequenced.batch_index > writer_.get_committed_batch_count()) break;
    if (sequenced.names) names = &*sequenced.names;
  }
  return names;
}

void Sequencer::set_overlay_limit(size_t byte_count) {
  const bool has_grown = byte_count > overlay_shares_.get_limit_bytes();
  overlay_shares_.set_limit_bytes(byte_count);
  if (has_grown) checkpoint_waiters_.notify_all();
}

Task<> Sequencer::release_checkpointed_overlay() {
  Signal& published = replica_.engine.get_checkpoint_signal();
  for (uint64_t checkpoint_id = 0;;) {
    const uint64_t generation = published.get_generation();
    const Checkpoint checkpoint = replica_.engine.get_snapshot()->checkpoint;
    while (!uncheckpointed_.empty() && uncheckpointed_.front().first <= checkpoint.point.position)
      uncheckpointed_.pop_front();
    if (std::exchange(checkpoint_id, checkpoint.id) != checkpoint.id) checkpoint_waiters_.notify_all();
    co_await published.wait_for_change(generation);
  }
}

// A write that is not sequenced observes its deadline by itself.
Task<> Sequencer::watch_waiting_writes() {
  while (true) {
    co_await sleep_for(write_timeout_ / kChecksPerTimeout);
    const TimePoint now = get_current_time();
    for (SequencedWrite& sequenced : sequenced_) {
      if (sequenced.write.request.deadline <= now)
        abandon_sequenced_write(sequenced, "timeout while waiting for the store");
    }
    find_overloading_tenants();
    checkpoint_waiters_.notify_all();  // Refused writes release their reservations without a checkpoint.
  }
}

// A client with few writes in flight is slowed down. Many waiting writes mean that the clients do not slow down: a
// queue would only delay their replies, and the writes of other tenants on the same connections.
void Sequencer::find_overloading_tenants() {
  struct Backlog {
    size_t write_count = 0;
    TimePoint first_deadline = kNoDeadline;
  };
  std::map<TenantId, Backlog> backlogs;
  for (const auto& [id, client] : clients_) {
    if (!client.is_waiting_for_checkpoint) continue;
    const RequestContext& request = client.writes.front().request;
    Backlog& backlog = backlogs[request.tenant];
    backlog.write_count += client.writes.size();
    backlog.first_deadline = std::min(backlog.first_deadline, request.deadline);
  }
  const TimePoint now = get_current_time();
  const uint64_t checkpoint_id = replica_.engine.get_snapshot()->checkpoint.id;
  std::erase_if(overloading_tenants_, [&](const auto& entry) {
    return entry.second.end_time <= now && entry.second.checkpoint_id < checkpoint_id;
  });
  for (const auto& [tenant, backlog] : backlogs) {
    const Duration waiting_time = write_timeout_ - (backlog.first_deadline - now);
    if (backlog.write_count < kOverloadWriteCount || waiting_time < write_timeout_ / kOverloadTimeoutDivisor) continue;
    record_rare_branch("writes refused because checkpoints are behind");
    overloading_tenants_[tenant] = {now + kMinOverloadDuration, checkpoint_id};
  }
}

std::vector<ClientWrite> Sequencer::take_unsequenced_writes() {
  client_tasks_.cancel_all();
  std::vector<ClientWrite> writes;
  for (auto& [id, client] : std::exchange(clients_, {})) {
    for (Write& write : client.writes) take_write(write, writes);
  }
  return writes;
}

std::vector<ClientWrite> Sequencer::abort_writes(uint64_t final_batch_count) {
  tasks_.cancel_all();
  std::vector<ClientWrite> unsequenced = take_unsequenced_writes();
  std::vector<ClientWrite> writes;
  for (SequencedWrite& sequenced : sequenced_) {
    if (sequenced.batch_index >= final_batch_count) take_write(sequenced.write, writes);
    abandon_sequenced_write(sequenced, "another node took over");
  }
  std::ranges::move(unsequenced, std::back_inserter(writes));
  return writes;
}

void Sequencer::take_write(Write& write, std::vector<ClientWrite>& output) {
  if (!write.reply) return;
  output.push_back(
      {write.client, std::move(write.transaction), write.term, write.start_time, write.token, std::move(*write.reply)});
  write.reply.reset();
  --unanswered_count_;
}

void Sequencer::send_reply(Reply& reply, WriteResult&& result) {
  if (!reply) return;
  reply->set_value(std::move(result));
  reply.reset();
  --unanswered_count_;
}

void Sequencer::abandon_sequenced_write(SequencedWrite& sequenced, std::string reason) {
  const bool is_in_log = !sequenced.record.empty();
  send_reply(sequenced.write.reply,
             {is_in_log ? Outcome::kIndeterminate : Outcome::kUnavailable, 0, std::move(reason)});
}

}  // namespace fstore
