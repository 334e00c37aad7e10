#pragma once

#include "cluster/quorum_log/segment_archiver.h"
#include "cluster/replication/replica.h"
#include "quorum/client/generation_writer.h"

namespace fstore {

// The generation of `root`, which is stored at `location`.
quorum::GenerationMembers get_generation_members(const Root& root, std::string_view location);

// Commits batches on the members of one generation, and archives them in the store.
class GenerationAppender {
 public:
  // `root` names the generation, and is known to be stored. The log ends at `position`. `callbacks` outlives it.
  GenerationAppender(const Replica& replica, Transport& transport, const Root& root, Position position,
                     AppenderCallbacks& callbacks);

  AppendedBatch append_batch(SegmentHeader header, SegmentBuilder records);
  // Ends the generation's appends, and stores its batches whether or not the members have them.
  Task<> store_all_batches();
  // The root has stopped naming the generation after that, so no successor can omit any of its batches.
  void commit_all_batches();

  [[nodiscard]] const quorum::GenerationMembers& get_members() const { return members_; }
  [[nodiscard]] const quorum::GenerationWriter& get_writer() const { return writer_; }
  [[nodiscard]] const SegmentArchiver& get_archiver() const { return archiver_; }
  // The highest position that a node can have applied.
  [[nodiscard]] Position get_visible_position() const { return visible_position_; }

 private:
  Task<bool> wait_for_commit(quorum::BatchIndex index);
  void release_batches(quorum::BatchIndex batch_count);
  void record_commits(quorum::BatchIndex batch_count);

  const uint64_t database_id_;
  const uint64_t serial_;
  const quorum::GenerationMembers members_;
  AppenderCallbacks& callbacks_;
  SegmentArchiver archiver_;
  quorum::GenerationWriter writer_;
  Position visible_position_;
  std::deque<Position> unreleased_positions_;  // The end of each of the last batches.
  quorum::BatchIndex committed_count_ = 0;
  Signal committed_;
};

}  // namespace fstore
