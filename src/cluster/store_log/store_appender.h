#pragma once

#include "cluster/replication/log.h"
#include "cluster/store_log/segment_uploader.h"
#include "storage/metadata/root_tracker.h"

namespace fstore {

// Commits each batch as one segment in the store. A store can lose or overwrite a seal, and a replaced database has
// none, so a durable segment commits only after a read of the root has confirmed the term. A successor reads the log
// after it has claimed its term, and so finds every segment that was durable before that read.
class StoreAppender final : public LogAppender {
 public:
  // Requires that `roots` has seen a root.
  StoreAppender(ObjectStore& store, RootTracker& roots, ErrorReporter& errors, LogSlot first_slot,
                absl::AnyInvocable<void(Duration)> on_upload);

  [[nodiscard]] BatchLimits get_limits() const override;
  AppendedBatch append_batch(SegmentHeader header, SegmentBuilder records) override;
  Task<Result<bool>> confirm_term() override;
  Task<std::optional<uint64_t>> find_final_batch_count(uint64_t committed_count) override;
  [[nodiscard]] uint64_t get_first_unstored_sequence() const { return uploader_.get_first_unstored_sequence(); }

 private:
  Task<bool> commit_segment(SegmentUploader::Upload upload);
  // Returns whether the term was current at some time after the call, or was sealed after `slot`.
  Task<bool> confirm_slot(LogSlot slot);

  ObjectStore& store_;
  RootTracker& roots_;
  ErrorReporter& errors_;
  LogSlot first_slot_;
  absl::AnyInvocable<void(Duration)> on_upload_;
  SegmentUploader uploader_;
  uint64_t seal_sequence_ = 0;
  Signal seal_found_;
};

}  // namespace fstore
