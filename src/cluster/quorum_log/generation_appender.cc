#include "cluster/quorum_log/generation_appender.h"

namespace fstore {

quorum::GenerationMembers get_generation_members(const Root& root, std::string_view location) {
  return {{root.get_public_id(location), root.generation.term, root.generation.nonce}, root.generation.members};
}

GenerationAppender::GenerationAppender(const Replica& replica, Transport& transport, const Root& root,
                                       Position position, AppenderCallbacks& callbacks)
    : database_id_(root.database_id),
      serial_(root.generation.serial),
      members_(get_generation_members(root, replica.store.get_location())),
      callbacks_(callbacks),
      archiver_(replica.store, replica.errors, database_id_, {root.term, root.generation.first_sequence}, callbacks),
      writer_(transport, members_, [this] { record_commits(writer_.get_committed_count()); }),
      visible_position_(position) {}

AppendedBatch GenerationAppender::append_batch(SegmentHeader header, SegmentBuilder records) {
  header.database_id = database_id_;
  const LogSlot new_slot = archiver_.get_end_slot();
  header.slot = archiver_.add_batch(header, records);
  header.closes_previous &= header.slot == new_slot;
  header.is_partial = true;
  unreleased_positions_.push_back(header.previous_position + records.get_record_count());
  SharedBytes bytes = records.finish_segment(header);
  const quorum::BatchIndex index = writer_.append_batch(bytes);
  if (header.ends_with_cut) callbacks_.on_cut(header.slot.sequence + 1, {serial_, index + 1});
  return {std::move(bytes), wait_for_commit(index)};
}

Task<> GenerationAppender::store_all_batches() {
  release_batches(writer_.get_appended_count());
  co_await archiver_.store_all_batches();
}

void GenerationAppender::commit_all_batches() { record_commits(writer_.get_appended_count()); }

Task<bool> GenerationAppender::wait_for_commit(quorum::BatchIndex index) {
  while (index >= committed_count_) co_await committed_.wait();
  co_return true;
}

void GenerationAppender::release_batches(quorum::BatchIndex batch_count) {
  while (writer_.get_appended_count() - unreleased_positions_.size() < batch_count) {
    visible_position_ = unreleased_positions_.front();
    unreleased_positions_.pop_front();
  }
  archiver_.release_batches(batch_count);
}

void GenerationAppender::record_commits(quorum::BatchIndex batch_count) {
  committed_count_ = std::max(committed_count_, batch_count);
  committed_.notify_all();
  release_batches(batch_count);
}

}  // namespace fstore
