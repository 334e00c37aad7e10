#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>

#include "runtime/base/mutex.h"
#include "storage/format/root.h"
#include "storage/metadata/error_reporter.h"
#include "storage/metadata/etag_form.h"
#include "storage/object_store/object_store.h"

namespace fstore {

struct StoredRoot {
  Root root;
  std::string etag;
};

// All access to the root object, and the newest value that this node has seen by any route. Thread-safe.
class RootTracker {
 public:
  RootTracker(ObjectStore& store, ErrorReporter& errors) : store_(store), errors_(errors) {}

  // Null until a root has been seen.
  [[nodiscard]] std::shared_ptr<const Root> get_newest_root() const;
  // Notified when get_newest_root() changes.
  Signal& get_change_signal() { return changed_; }
  // When read_root() last succeeded.
  [[nodiscard]] TimePoint get_last_read_time() const { return last_read_time_; }
  // A time by which `ages`, which are those of a stored root, had been stored.
  [[nodiscard]] TimePoint get_observation_time(const RecordedAges& ages) const;

  // The result was the stored value at some time after the call.
  Task<Result<StoredRoot>> read_root();
  // The newest value that this node has read or written. Requires that there is one.
  [[nodiscard]] StoredRoot get_last_stored_root() const;
  // Replaces `expected` with `root`, whose version it sets. Retries until the outcome is known, so the only error is
  // kPreconditionFailed: another node has updated the root. A concurrent change of the stored format, the
  // history window, the log nodes or the generation is no conflict: the result has both changes. The last two conflict
  // only with another change of either.
  //
  // It also fails if `should_abandon`, which may be null, holds after a failed PUT. That PUT may still take effect.
  Task<Result<StoredRoot>> replace_root(StoredRoot expected, Root root, std::function<bool()> should_abandon = nullptr);
  // For replace_root(). StoreChecker selects it.
  void set_etag_form(EtagForm form) { etag_form_ = form; }
  // Records a value that is or was stored.
  void observe_root(const Root& root);
  // This node has become the primary of the term of `first_slot`. If a store that fails to enforce If-Match applies a
  // late update of an earlier term or of this node, read_root() then restores the newest root.
  void begin_own_term(LogSlot first_slot);
  // Another node has sealed `term`, whatever the stored root says, and may have deleted its unpublished packs. From now
  // on, replace_root() publishes no checkpoint in that term, and fails once a later term is known.
  void mark_term_sealed(Term term) { sealed_term_ = term; }
  [[nodiscard]] bool is_term_sealed(Term term) const { return term != 0 && sealed_term_ == term; }
  // For the primary, throughout its term. Rewrites a damaged or undeliverable root whose ETag has not changed.
  Task<> repair_damaged_roots();
  // Of the last begin_own_term().
  [[nodiscard]] LogSlot get_own_first_slot() const;

 private:
  void observe_stored_root(const StoredRoot& stored);
  [[nodiscard]] bool may_be_late_update(const Root& stored, const Root& known) const;
  // False if this node may have been deposed unnoticed.
  Task<bool> is_next_term_empty(Term term);
  // False if the prefix may hold something else by now.
  Task<bool> has_objects_of(const Root& root);
  Task<Result<std::string>> put_root(const Root& root, const std::string& expected_etag);
  Task<> rewrite_root();
  Task<> restore_root(Term stored_term, std::string stored_etag);

  ObjectStore& store_;
  ErrorReporter& errors_;
  mutable Mutex mutex_;
  std::shared_ptr<const Root> newest_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const StoredRoot> last_stored_ ABSL_GUARDED_BY(mutex_);  // The newest one with a known ETag.
  uint64_t last_sent_version_ ABSL_GUARDED_BY(mutex_) = 0;                 // By replace_root().
  std::deque<uint64_t> repeated_versions_ ABSL_GUARDED_BY(mutex_);         // The last whose PUTs may still be applied.
  LogSlot own_first_slot_ ABSL_GUARDED_BY(mutex_){0, 0};
  TimePoint ages_time_ ABSL_GUARDED_BY(mutex_);  // When the ages of `newest_` were first seen.
  std::atomic<TimePoint> last_read_time_ = kDistantPast;
  std::atomic<Term> sealed_term_ = 0;
  std::atomic<EtagForm> etag_form_ = EtagForm::kAsReturned;
  Signal changed_;
};

}  // namespace fstore
