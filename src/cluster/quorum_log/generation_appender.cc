#include "cluster/quorum_log/generation_appender.h"

namespace fstore {
namespace {

constexpr Duration kOldGenerationTimeout = 20ms;

}  // namespace

quorum::GenerationMembers get_generation_members(const Root& root, std::string_view location) {
  return {{root.get_public_id(location), root.generation.term, root.generation.nonce}, root.generation.members};
}

GenerationAppender::Generation::Generation(GenerationAppender& owner, quorum::GenerationMembers generation_members,
                                           uint64_t generation_serial)
    : members(std::move(generation_members)),
      serial(generation_serial),
      first_index(owner.batch_count_),
      writer(owner.transport_, members, [&owner] { owner.update_commits(); }) {}

GenerationAppender::GenerationAppender(const Replica& replica, Transport& transport, const Root& root,
                                       Position position, AppenderCallbacks& callbacks)
    : transport_(transport),
      database_id_(root.database_id),
      callbacks_(callbacks),
      archiver_(replica.store, replica.errors, database_id_, {root.term, root.generation.first_sequence}, callbacks),
      visible_position_(position),
      current_(std::make_unique<Generation>(*this, get_generation_members(root, replica.store.get_location()),
                                            root.generation.serial)) {
  current_->is_published = true;
}

AppendedBatch GenerationAppender::append_batch(SegmentHeader header, SegmentBuilder records) {
  FSTORE_CHECK(!new_ || !header.ends_with_cut);
  header.database_id = database_id_;
  const LogSlot new_slot = archiver_.get_end_slot();
  header.slot = archiver_.add_batch(header, records);
  header.closes_previous &= header.slot == new_slot;
  header.is_partial = true;
  Generation& generation = new_ ? *new_ : *current_;
  header.in_flight_count = generation.is_published ? 0 : kUnknownInFlightCount;
  const Position end_position = header.previous_position + records.get_record_count();
  unreleased_positions_.push_back(end_position);
  SharedBytes bytes = records.finish_segment(header);
  const quorum::BatchIndex index = generation.writer.append_batch(bytes, end_position);
  if (new_) held_batches_.push_back({bytes, end_position});
  if (header.ends_with_cut) callbacks_.on_cut(header.slot.sequence + 1, {current_->serial, index + 1});
  return {std::move(bytes), wait_for_commit(batch_count_++)};
}

Task<uint64_t> GenerationAppender::start_overlap(quorum::GenerationMembers members, uint64_t serial) {
  FSTORE_CHECK(!new_);
  new_ = std::make_unique<Generation>(*this, std::move(members), serial);
  const uint64_t first_sequence = archiver_.get_end_slot().sequence;
  co_await store_all_batches();
  co_return first_sequence;
}

Task<> GenerationAppender::finish_overlap() {
  new_->is_published = true;
  // If the root is rolled back, a takeover may ignore a generation that has only unmarked batches. So those commit on
  // the old generation or, if that fails, are stored.
  const uint64_t unmarked_count = batch_count_;
  const TimePoint deadline = get_current_time() + kOldGenerationTimeout;
  while (committed_count_ < unmarked_count && get_current_time() < deadline) co_await committed_.wait(deadline);
  if (committed_count_ < unmarked_count) co_await store_all_batches();
  current_ = std::move(new_);
  held_batches_.clear();
  update_commits();
}

Task<> GenerationAppender::store_all_batches() {
  release_batches(batch_count_);
  co_await archiver_.store_all_batches();
}

Task<bool> GenerationAppender::wait_for_commit(uint64_t index) {
  while (index >= committed_count_) co_await committed_.wait();
  co_return true;
}

void GenerationAppender::release_batches(uint64_t batch_count) {
  while (batch_count_ - unreleased_positions_.size() < batch_count) {
    visible_position_ = unreleased_positions_.front();
    unreleased_positions_.pop_front();
  }
  archiver_.release_batches(batch_count);
}

void GenerationAppender::update_commits() {
  for (; new_ && batch_count_ - held_batches_.size() < new_->get_committed_count(); held_batches_.pop_front()) {
    current_->writer.append_batch(std::move(held_batches_.front().bytes), held_batches_.front().end_position);
  }
  record_commits(current_->get_committed_count());
}

void GenerationAppender::record_commits(uint64_t batch_count) {
  committed_count_ = std::max(committed_count_, batch_count);
  committed_.notify_all();
  release_batches(batch_count);
}

}  // namespace fstore
