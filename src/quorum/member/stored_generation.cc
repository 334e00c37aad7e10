#include "quorum/member/stored_generation.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace fstore::quorum {
namespace {

// A frame, and a reply to Read, take no further batch at this size.
constexpr size_t kFrameBytes = 4 * kMiB;
// Above what a primary sends without an acknowledgment.
constexpr size_t kMaxPendingBytes = kMaxBatchBytes;

}  // namespace

StoredGeneration::StoredGeneration(FrameFile& file, GenerationId id) : file_(file), state_{id}, is_creating_(true) {
  tasks_.spawn(write_frames());
  tasks_.spawn(erase_frames());
}

StoredGeneration::StoredGeneration(FrameFile& file, GenerationId id, const std::vector<StoredFrame>& frames)
    : file_(file),
      state_{id, GenerationStatus::kRestarted, frames.front().first_index, frames.back().end_index},
      frames_(frames.begin(), frames.end()),
      is_sealed_(true) {
  tasks_.spawn(write_frames());
  tasks_.spawn(erase_frames());
}

Task<> StoredGeneration::wait_until_created() {
  while (is_creating_ && !is_deleted_) co_await frames_changed_.wait();
}

bool StoredGeneration::append_batch(const Append& request, SharedBytes owner, Callback on_sync) {
  if (state_.status != GenerationStatus::kOpen) return false;
  // After a reconnection, the primary repeats batches that are still being synced, and expects their acknowledgment.
  on_sync_ = std::move(on_sync);
  if (request.index != next_index_ || request.batch.size() > kMaxBatchBytes || pending_bytes_ >= kMaxPendingBytes)
    return false;
  ++next_index_;
  next_position_ = request.next_position;
  pending_bytes_ += owner->size();
  pending_batches_.push_back({request.batch, std::move(owner)});
  write_needed_.notify_all();
  return true;
}

void StoredGeneration::seal() {
  is_sealed_ = true;
  if (state_.status == GenerationStatus::kOpen) state_.status = GenerationStatus::kSealed;
  pending_batches_.clear();
  pending_bytes_ = 0;
  // Tells the primary at once, also if it is idle.
  if (Callback notify_primary = std::exchange(on_sync_, nullptr)) notify_primary();
}

Frame StoredGeneration::make_next_frame() const {
  Frame frame{state_.id, state_.end_index};
  // An empty frame lets the last one be erased, whose space the pending batches may need.
  if (needs_empty_frame()) return frame;
  size_t byte_count = 0;
  for (const PendingBatch& batch : pending_batches_) {
    frame.batches.push_back(batch.bytes);
    byte_count += batch.owner->size();
    if (byte_count >= kFrameBytes) break;
  }
  return frame;
}

Task<> StoredGeneration::write_frames() {
  while (!is_deleted_) {
    if (pending_batches_.empty() && !needs_empty_frame()) {
      co_await write_needed_.wait();
      continue;
    }
    const Frame frame = make_next_frame();
    std::string blocks = pad_to_blocks(encode_object(frame));
    const std::optional<Extent> extent = file_.allocate_extent(blocks.size());
    if (!extent) {
      co_await file_.get_space_signal().wait();
      continue;
    }
    for (size_t count = 0; count < frame.batches.size(); ++count) {
      pending_bytes_ -= pending_batches_.front().owner->size();
      pending_batches_.pop_front();
    }
    is_writing_ = true;
    co_await file_.write_extent(*extent, std::move(blocks));
    is_writing_ = false;
    frames_.push_back({frame.first_index, frame.get_end_index(), *extent});
    if (is_creating_ || is_deleted_ || is_trimmable(frames_.front())) frames_changed_.notify_all();
    if (std::exchange(is_creating_, false) && !is_deleted_) {
      state_.status = is_sealed_ ? GenerationStatus::kSealed : GenerationStatus::kOpen;
    }
    if (is_sealed_) continue;
    state_.end_index = frame.get_end_index();
    if (on_sync_) on_sync_();
  }
}

Task<> StoredGeneration::erase_frames() {
  while (!is_deleted_ || !frames_.empty() || is_writing_) {
    std::vector<Extent> extents;
    while (is_deleted_ ? !frames_.empty() : frames_.size() > 1 && is_trimmable(frames_.front())) {
      extents.push_back(frames_.front().extent);
      frames_.pop_front();
    }
    if (extents.empty()) {
      co_await frames_changed_.wait();
      continue;
    }
    is_erasing_ = true;
    co_await file_.erase_extents(std::move(extents));
    is_erasing_ = false;
    state_.first_index = frames_.empty() ? state_.end_index : frames_.front().first_index;
    frames_changed_.notify_all();
  }
  is_erased_ = true;
  frames_changed_.notify_all();
}

Task<std::vector<std::string>> StoredGeneration::read_batches(BatchIndex index) {
  seal();
  std::vector<std::string> batches;
  for (size_t byte_count = 0; byte_count < kFrameBytes && index < state_.end_index;) {
    auto stored = std::ranges::upper_bound(frames_, index, {}, &StoredFrame::end_index);
    if (stored == frames_.end() || stored->first_index > index) break;
    // Adjacent frames take one read.
    Extent extent = stored->extent;
    for (++stored;
         stored != frames_.end() && stored->extent.offset == extent.get_end() && extent.byte_count < kFrameBytes;
         ++stored) {
      extent.byte_count += stored->extent.byte_count;
    }
    byte_count += extent.byte_count;
    const Result<std::string> blocks = co_await file_.read_extent(extent);
    for (size_t offset = 0; offset < extent.byte_count;) {
      const std::string_view rest = blocks ? std::string_view(*blocks).substr(offset) : "";
      // A trim may have reused the blocks meanwhile.
      const Result<Frame> frame = decode_object<Frame>(remove_padding(rest));
      if (!frame || frame->generation != state_.id || frame->first_index > index || frame->get_end_index() < index) {
        spdlog::warn("cannot read batch {} of generation {} at offset {}: {}", index, state_.id.to_string(),
                     extent.offset + offset, blocks ? "the frame is damaged or trimmed" : blocks.error().message);
        co_return batches;
      }
      for (; index < std::min(frame->get_end_index(), state_.end_index); ++index) {
        batches.emplace_back(frame->batches[index - frame->first_index]);
      }
      offset += get_padded_bytes(rest);
    }
  }
  co_return batches;
}

Task<> StoredGeneration::trim_batches(BatchIndex index) {
  index = std::min(index, state_.end_index);
  trim_index_ = std::max(trim_index_, index);
  write_needed_.notify_all();
  file_.get_space_signal().notify_all();
  frames_changed_.notify_all();
  while (state_.first_index < index && (is_erasing_ || (!frames_.empty() && frames_.front().end_index <= index))) {
    co_await frames_changed_.wait();
  }
}

Task<> StoredGeneration::erase_all_frames() {
  is_deleted_ = true;
  state_.status = GenerationStatus::kUnknown;
  seal();
  frames_changed_.notify_all();
  while (!is_erased_) co_await frames_changed_.wait();
}

}  // namespace fstore::quorum
