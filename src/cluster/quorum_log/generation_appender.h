#pragma once

#include "cluster/quorum_log/segment_archiver.h"
#include "cluster/replication/replica.h"
#include "quorum/client/generation_writer.h"

namespace fstore {

// The generation of `root`, which is stored at `location`.
quorum::GenerationMembers get_generation_members(const Root& root, std::string_view location);

// True if the primary knew that a root names the generation when it sent `batch`. A batch has no other use for its
// `in_flight_count`. Release 0.5.0 marks none.
inline bool is_generation_published(const SegmentHeader& batch) { return batch.in_flight_count == 0; }

// Commits batches on the members of a generation, and archives them in the store.
//
// An *overlap* replaces the generation without a pause. While the root may name the old or the new generation, each
// batch goes to the new one first, and to the old one once two new members have it. It commits when two old members
// have it too, so a successor finds it in either.
class GenerationAppender {
 public:
  // `root` names the generation, and is known to be stored. The log ends at `position`. `callbacks` outlives it.
  GenerationAppender(const Replica& replica, Transport& transport, const Root& root, Position position,
                     AppenderCallbacks& callbacks);

  // No batch ends with a cut during an overlap, since a checkpoint's BatchCursor refers to a single generation.
  AppendedBatch append_batch(SegmentHeader header, SegmentBuilder records);

  // Returns the sequence of the new generation's first slot, once the store has all earlier slots. It does not resume
  // if the log has been sealed.
  Task<uint64_t> start_overlap(quorum::GenerationMembers members, uint64_t serial);
  // The root is known to name the new generation. It does not resume if the log has been sealed.
  Task<> finish_overlap();
  // The new generation during an overlap, and otherwise null.
  [[nodiscard]] const quorum::GenerationMembers* find_new_members() const { return new_ ? &new_->members : nullptr; }

  // Stores the batches that were appended before the call, whether or not the members have them.
  Task<> store_all_batches();
  // The root has stopped naming the generation after that, so no successor can omit any of its batches.
  void commit_all_batches() { record_commits(batch_count_); }
  // A successor has recovered all batches but the last `omitted_count`.
  void commit_recovered_batches(uint64_t omitted_count) { record_commits(batch_count_ - omitted_count); }

  [[nodiscard]] const quorum::GenerationMembers& get_members() const { return current_->members; }
  [[nodiscard]] const quorum::GenerationWriter& get_writer() const { return current_->writer; }
  [[nodiscard]] const SegmentArchiver& get_archiver() const { return archiver_; }
  // The highest position that a node can have applied.
  [[nodiscard]] Position get_visible_position() const { return visible_position_; }

 private:
  struct Generation {
    Generation(GenerationAppender& owner, quorum::GenerationMembers generation_members, uint64_t generation_serial);

    // Includes the batches before its first one.
    [[nodiscard]] uint64_t get_committed_count() const { return first_index + writer.get_committed_count(); }

    const quorum::GenerationMembers members;
    const uint64_t serial;
    const uint64_t first_index;  // Among all batches of the appender.
    bool is_published = false;
    quorum::GenerationWriter writer;
  };

  struct HeldBatch {
    SharedBytes bytes;
    Position end_position = 0;
  };

  Task<bool> wait_for_commit(uint64_t index);
  void release_batches(uint64_t batch_count);
  void update_commits();
  void record_commits(uint64_t batch_count);

  Transport& transport_;
  const uint64_t database_id_;
  AppenderCallbacks& callbacks_;
  SegmentArchiver archiver_;
  Position visible_position_;
  std::deque<Position> unreleased_positions_;  // The end of each of the last batches.
  uint64_t batch_count_ = 0;
  uint64_t committed_count_ = 0;
  Signal committed_;
  std::unique_ptr<Generation> current_;
  std::unique_ptr<Generation> new_;     // Set during an overlap.
  std::deque<HeldBatch> held_batches_;  // The last batches of `new_`, which `current_` has not been sent.
};

}  // namespace fstore
