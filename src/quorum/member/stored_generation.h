#pragma once

#include <deque>

#include "quorum/member/frame_file.h"

namespace fstore::quorum {

// One generation on one member. Batches that arrive during a sync share the next one.
//
// The disk always has a frame that ends at the last synced batch, so a restart finds that index even after a trim. A
// seal is not stored, because a restart seals every generation.
class StoredGeneration {
 public:
  // Creates it. Its status is kUnknown until that is durable.
  StoredGeneration(FrameFile& file, GenerationId id);
  // For one that was found on the disk. `frames` is not empty.
  StoredGeneration(FrameFile& file, GenerationId id, const std::vector<StoredFrame>& frames);

  [[nodiscard]] const GenerationState& get_state() const { return state_; }
  // See StateReply.
  [[nodiscard]] Position get_next_position() const { return next_position_; }
  Task<> wait_until_created();

  // Returns false if the batch is ignored. `owner` keeps it alive. `on_sync` replaces the previous callback, and
  // is called whenever `end_index` has advanced.
  bool append_batch(const Append& request, SharedBytes owner, Callback on_sync);
  // `end_index` is final from now on, even if a sync is in progress.
  void seal();
  // See Read.
  Task<std::vector<std::string>> read_batches(BatchIndex index);
  // These two complete once the disk no longer has the frames. Cancelling them does not stop the erasure.
  Task<> trim_batches(BatchIndex index);
  Task<> erase_all_frames();
  [[nodiscard]] bool is_erased() const { return is_erased_; }

 private:
  struct PendingBatch {
    std::string_view bytes;
    SharedBytes owner;
  };

  [[nodiscard]] bool is_trimmable(const StoredFrame& frame) const {
    return frame.end_index <= trim_index_ && frame.first_index < trim_index_;
  }
  [[nodiscard]] bool needs_empty_frame() const { return is_creating_ || is_trimmable(frames_.back()); }
  [[nodiscard]] Frame make_next_frame() const;
  Task<> write_frames();
  Task<> erase_frames();

  FrameFile& file_;
  GenerationState state_;
  std::deque<StoredFrame> frames_;
  std::deque<PendingBatch> pending_batches_;
  size_t pending_bytes_ = 0;
  BatchIndex next_index_ = 0;  // Follows the pending batches.
  Position next_position_ = 1;
  BatchIndex trim_index_ = 0;
  bool is_creating_ = false;
  bool is_sealed_ = false;
  bool is_writing_ = false;
  bool is_erasing_ = false;
  bool is_deleted_ = false;
  bool is_erased_ = false;
  Callback on_sync_;
  Signal write_needed_;
  Signal frames_changed_;  // Also when frames become erasable.
  TaskGroup tasks_;
};

}  // namespace fstore::quorum
