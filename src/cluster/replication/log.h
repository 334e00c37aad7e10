// The interface between a node and the log. The sequencer, the publisher and the code for roles use nothing else.
//
// The log consists of *batches*: records that commit together, encoded as a Segment. Callers count the batches of a
// term from 0. How batches map to stored objects is up to the implementation, so callers derive nothing from a slot.
#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "engine/core/snapshot.h"
#include "runtime/base/task.h"
#include "storage/format/log_segment.h"
#include "storage/format/root.h"

namespace fstore {

// The stored log was applied to its end as of `time`.
struct LogEnd {
  TimePoint time;
  Position position = 0;
  LogSlot free_slot;         // Where the stored log continues.
  Term root_term = 0;        // From a read of the root after `time`.
  LogGeneration generation;  // From the same read.
  // Log nodes commit ahead of the store, so the end of the stored log is no proof of freshness if a generation was
  // open.
  bool is_proof = true;

  [[nodiscard]] Freshness get_freshness() const { return {{time, position}, {time, position}}; }
};

// A suspended primary's report: it acknowledges no write after `position` before `expiry_time`.
struct ReportedLogEnd {
  Term term = 0;
  Position position = 0;
  TimePoint expiry_time;
};

struct SealRequest {
  Root claim;  // As stored.
  std::string predecessor_address;
  bool is_duplicate = false;  // The nodes that the store names are then those of the original database.
  std::optional<ReportedLogEnd> reported_end;  // Only if it still held when the claim was stored.
  // Nothing is written before this has resumed. It may be called repeatedly.
  absl::AnyInvocable<Task<>()> wait_for_verified_claim;
  // Called when the known end of the log has advanced, and during a bounded wait for optional work, but never for a
  // retry. Other nodes replace a node whose takeover makes no progress.
  std::function<void()> on_progress;
  uint64_t predecessor_nonce = 0;
};

struct BatchLimits {
  size_t max_in_flight_count = 0;
  Duration spacing{};  // Between the starts of batches that are not full, while another is in flight.
  bool allows_cut = true;
};

struct AppendedBatch {
  SharedBytes bytes;  // What the primary applies and streams once the batch is committed.
  // The caller starts it at once. It retries until the batch is durable and no successor can omit it, provided that
  // the same holds for all earlier batches. It returns false, or does not resume, if the term has ended; the batch may
  // then still be part of the log. The tasks of several batches may finish in any order.
  Task<bool> commit;
};

struct AppenderCallbacks {
  absl::AnyInvocable<void(Duration)> on_upload;  // With the duration of each write to the store.
  // LogAppender::get_limits() allows batches or cuts again. With `needs_batch`, one must follow even without writes.
  absl::AnyInvocable<void(bool needs_batch)> on_resume;
  // These two are only for batches that commit before they are stored. The first precedes the commit of a cut that ends
  // before `sequence`. The second reports that the store has the slots before `sequence`, which end at `position`.
  absl::AnyInvocable<void(uint64_t sequence, BatchCursor cursor)> on_cut;
  absl::AnyInvocable<void(uint64_t sequence, Position position)> on_stored;
};

// The primary's access to the log, for one term. It outlives the tasks that it returns.
class LogAppender {
 public:
  virtual ~LogAppender() = default;

  // The result may change at any time. No batch is appended while it allows none.
  [[nodiscard]] virtual BatchLimits get_limits() const = 0;
  // Sets the `database_id`, `slot` and `in_flight_count` of `header`.
  virtual AppendedBatch append_batch(SegmentHeader header, SegmentBuilder records) = 0;
  // Takes the place of a batch without records, if confirm_term() is faster than a commit. The task is like that of an
  // AppendedBatch, and counts as a batch.
  virtual std::optional<Task<bool>> replace_empty_batch() { return std::nullopt; }
  // Returns true if, at some time after the call, no successor could have committed anything.
  virtual Task<Result<bool>> confirm_term() = 0;
  // The nonce of the generation on which batches commit, unless they commit in the store or it is being replaced.
  [[nodiscard]] virtual std::optional<uint64_t> find_generation_nonce() const { return std::nullopt; }
  // After the term has ended. Returns the number of its batches that are part of the log, and lets their commits
  // finish. The first `committed_count` are known to be. It does not resume while the number is unknown, and returns
  // nothing if it cannot be found.
  virtual Task<std::optional<uint64_t>> find_final_batch_count(uint64_t committed_count) = 0;
  // The highest position that a node can have applied, unless that is the end of the last batch.
  [[nodiscard]] virtual std::optional<Position> find_visible_position() const { return std::nullopt; }
  // Since when work apart from the commits has been stalled. It may be in the future.
  [[nodiscard]] virtual std::optional<TimePoint> find_stall_time() const { return std::nullopt; }
  // Resumes once the store has every batch, and all later ones commit there.
  virtual Task<> move_to_store() { co_return; }
};

// One per node, used on the control executor.
class Log {
 public:
  virtual ~Log() = default;

  // Applies the stored log up to its end. Retries until it succeeds, and calls `on_failure`, which may be null, after
  // each failed attempt. Calls may overlap. Requires that a root has been seen.
  virtual Task<LogEnd> catch_up(absl::AnyInvocable<void()> on_failure) = 0;
  Task<LogEnd> catch_up() { return catch_up(nullptr); }
  // Like catch_up(), but the result is no proof if another node than that at `own_address` has applied a segment that
  // the store has lost. The position of a proof may not be stored yet. One call at a time.
  virtual Task<LogEnd> prove_freshness(std::string own_address) = 0;
  // True once the applied log is known to continue in `term`, so that the stream of its primary may be used.
  [[nodiscard]] virtual bool has_reached_term(Term term) const = 0;
  // The primary of `term` has completed its takeover, so the log does not end in an earlier term.
  virtual void note_started_term(Term term) = 0;
  // The verified primary of the term of `slot` has stored all earlier slots.
  virtual void note_stored_slot(LogSlot slot) = 0;
  // Returns the nonce of the generation in the newest known root, if two members report it open after this call.
  virtual Task<std::optional<uint64_t>> confirm_generation(TimePoint /*deadline*/) { co_return std::nullopt; }

  // Fails if seal_earlier_terms() would have to wait for other processes than the store. It changes nothing.
  virtual Task<Status> check_takeover() = 0;
  // Stops the primaries of all terms before the claimed one from committing, and applies everything that they have
  // committed. Retries until it succeeds, or fails with kPreconditionFailed because another node has taken over.
  virtual Task<Result<LogEnd>> seal_earlier_terms(SealRequest request) = 0;
  // `end` is the result of seal_earlier_terms().
  virtual std::unique_ptr<LogAppender> open_appender(const LogEnd& end, AppenderCallbacks callbacks) = 0;
};

}  // namespace fstore
