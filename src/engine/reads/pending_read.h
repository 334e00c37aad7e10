#pragma once

#include <bitset>
#include <optional>

#include "admission/memory_reservation.h"
#include "engine/reads/prefetch_share.h"
#include "engine/reads/read_execution.h"
#include "engine/reads/table_overlay_copy.h"
#include "runtime/base/task_group.h"

namespace fstore {

// Holds the elements of a result, in the encoding of the client's protocol.
class ResultBuffer {
 public:
  virtual ~ResultBuffer() = default;

  virtual void add_element(std::optional<std::string_view> element) = 0;
  // See ReadExecution::PartVisitor.
  virtual void add_element_part(std::string_view element, size_t offset, size_t byte_count) = 0;
  virtual void add_encoded_elements(std::string_view bytes) = 0;
  // A hint of its final size.
  virtual void reserve_bytes(size_t byte_count) = 0;
  [[nodiscard]] virtual size_t get_byte_count() const = 0;
  virtual void clear() = 0;
};

// The first slice of a read, which runs before the read is known to need a PendingRead. A thread reuses one.
struct FirstSlice {
  PageLoader loader;
  std::optional<ReadExecution> execution;
  std::string encoded_elements;  // Of a slice that has not finished its read.
};

// What is known about a read from a first lookup. It is valid inside the ReadSection of that lookup.
struct FirstLookup {
  const Snapshot* snapshot = nullptr;            // Null if there was none.
  const ValueLookup* row = nullptr;              // For a get whose table and pages were found.
  std::span<const PageReference> missing_pages;  // Of any other get in `table`.
  TableId table = kNoTable;
  FirstSlice* slice = nullptr;  // Instead of those three, if the read can continue it.
};

// A read that cannot be answered at once: its execution, its pinned snapshot and pages, and the memory of those pages
// and of its result. It ignores the request's options, which its ReadSession checks.
class PendingRead final : private FetchObserver {
 public:
  using Progress = ReadExecution::Progress;

  // The references must outlive it. `context` says whose read it is.
  PendingRead(ReadService& service, const ReadRequest& request, RequestContext context, ResultBuffer& result);
  ~PendingRead() override;

  [[nodiscard]] const ReadRequest& get_request() const { return request_; }
  [[nodiscard]] const RequestContext& get_context() const { return context_; }
  // Null before start_execution(), after release_snapshot(), and once its ReadPin is revoked. The execution then has to
  // start again.
  [[nodiscard]] const Snapshot* get_snapshot() const { return pin_ ? pin_->get_snapshot() : nullptr; }
  // Returns the new count.
  int count_lost_snapshot() { return ++lost_snapshot_count_; }
  // Continues from `lookup`, which has a snapshot. It discards an earlier result, but keeps the pinned pages.
  void start_execution(const FirstLookup& lookup);

  // The same, unless the execution or the complete result is already that of `snapshot`.
  void continue_execution(const Snapshot& snapshot);
  // Before a wait, during which an old snapshot would retain all later log. It keeps a complete result.
  void release_snapshot() {
    execution_.reset();
    pin_.reset();
    overlay_copy_.reset();
  }

  // Starts ahead of its turn, and fetches pages as long as they are few and memory is free. That affects only speed.
  void start_prefetch(const FirstLookup& lookup, PrefetchShare& share);
  [[nodiscard]] bool is_prefetching() const { return prefetch_task_.get_task_count() > 0; }
  Signal::Awaiter finish_prefetch() { return prefetch_finished_.wait_for_change(0); }

  // The rest requires !is_prefetching().
  // Runs one slice, unless the execution has ended or has pages to fetch.
  Progress advance(std::optional<MemoryOwner> owner);
  // A long scan that has outlived an adoption moves to a TableOverlayCopy, so that writes to other tables cannot
  // revoke its pin. Returns true if it has done a slice of that work.
  bool copy_overlay_slice(MemoryOwner owner);
  // After kMissingPages and kResultFull. The latter follows a failure of the former, and may restart the execution.
  [[nodiscard]] bool try_reserve_memory(std::optional<MemoryOwner> owner);
  Task<bool> wait_for_memory(MemoryOwner owner, TimePoint deadline);
  [[nodiscard]] bool has_missing_pages() const { return loader_.has_missing_pages(); }
  // After kMissingPages, once the memory is reserved.
  Task<Status> fetch_pages(TimePoint deadline);
  // True if a resource has refused a fetch of the prefetch.
  [[nodiscard]] bool is_shed() const { return is_shed_; }
  // The CPU work of its slices and fetches; see kTurnBytes.
  [[nodiscard]] size_t get_work_bytes() const { return work_bytes_; }
  [[nodiscard]] size_t get_uncharged_bytes() const { return work_bytes_ - charged_bytes_; }
  size_t take_uncharged_bytes() {
    const size_t byte_count = get_uncharged_bytes();
    charged_bytes_ = work_bytes_;
    return byte_count;
  }

  // Before kFinished and kNoTable.
  [[nodiscard]] size_t get_progress_counter() const { return execution_->get_progress_counter(); }
  [[nodiscard]] size_t get_result_bytes() const { return result_.get_byte_count(); }
  // After kFinished and kNoTable.
  [[nodiscard]] const ReadOutcome& get_outcome() const { return *outcome_; }
  // Releases the pages of a read that was served, and passes the memory of its result to `destination`.
  void transfer_memory(MemoryReservation& destination);
  ReadWaits& get_waits() { return waits_; }
  [[nodiscard]] const ReadWaits& get_waits() const { return waits_; }
  [[nodiscard]] bool has_used_tier(PageTier tier) const { return counted_tiers_[static_cast<size_t>(tier)]; }
  [[nodiscard]] bool has_used_any_tier() const { return counted_tiers_.any(); }
  [[nodiscard]] const MemoryUsage& get_memory_usage() const { return memory_->get_usage(); }

 private:
  void pin_snapshot(const Snapshot& snapshot);
  bool try_continue_slice(FirstSlice& slice);
  // Besides its result.
  [[nodiscard]] size_t get_retained_bytes() const {
    return loader_.get_pinned_bytes() + (execution_ ? execution_->get_probed_bytes() : 0);
  }
  // Returns true if it has a complete result that also holds in `snapshot`, whose position it then reports.
  bool try_keep_result(const Snapshot& snapshot);
  bool try_take_row(const FirstLookup& lookup);
  Task<> run_prefetch();
  // Reserves memory for a result of at least `result_bytes`, and returns the size that fits.
  size_t allocate_result(size_t result_bytes, std::optional<MemoryOwner> owner);
  [[nodiscard]] size_t get_read_ahead_bytes() const;
  void update_prefetch_share();
  void observe_tier(PageTier tier) override;

  ReadService& service_;
  const ReadRequest& request_;
  RequestContext context_;
  ResultBuffer& result_;
  // Shared with the fetches, which can outlive the read.
  std::shared_ptr<MemoryReservation> memory_;
  size_t required_bytes_ = 0;  // What the reservation must grow to.
  size_t restart_bytes_ = 0;   // What it has waited for after its last restart.
  std::shared_ptr<const ReadPin> pin_;
  std::unique_ptr<TableOverlayCopy> overlay_copy_;
  PageLoader loader_;
  std::optional<ReadExecution> execution_;
  Progress progress_ = Progress::kBudgetExhausted;
  std::optional<ReadOutcome> outcome_;  // Once the execution has ended.
  LogPoint result_point_;               // Of the snapshot that the result was read from.
  std::bitset<kPageTierCount> counted_tiers_;
  ReadWaits waits_;
  size_t work_bytes_ = 0;
  size_t charged_bytes_ = 0;  // To a turn.
  int lost_snapshot_count_ = 0;
  bool has_overlay_copy_ended_ = false;
  bool is_shed_ = false;
  bool has_fetched_ = false;
  bool has_prefetched_pages_ = false;
  PrefetchShare* prefetch_share_ = nullptr;
  size_t prefetch_bytes_ = 0;  // Its part of the share.
  Signal prefetch_finished_;
  TaskGroup prefetch_task_;
};

// For an execution on `snapshot` that has ended with `progress`.
ReadOutcome make_read_outcome(const Snapshot& snapshot, const ReadExecution& execution,
                              ReadExecution::Progress progress);

}  // namespace fstore
