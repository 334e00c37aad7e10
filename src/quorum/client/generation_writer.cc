#include "quorum/client/generation_writer.h"

#include <algorithm>
#include <array>

#include "runtime/base/backoff.h"

namespace fstore::quorum {
namespace {

// A member gets no further batch while it has not acknowledged this much.
constexpr uint64_t kWindowBytes = 16 * kMiB;
// The committed batches that are kept for a slow or disconnected member.
constexpr uint64_t kMaxLagBytes = kMaxBatchBytes;
// What a batch costs besides its bytes, in this process and in the member's.
constexpr uint64_t kBatchOverheadBytes = 128;
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kConnectTimeout = 2s;
// A member acknowledges only whole batches, so it gets time for each at this rate of 10 MB/s.
constexpr Duration kTransferTimePerByte = 100ns;
// The writes behind the batch must still have time to commit in the store.
constexpr Duration kMaxTransferTime = 3s;
// Probes queue behind batches, so it allows for the largest batch at that rate.
constexpr Duration kIdleTimeout = 15s;

}  // namespace

GenerationWriter::GenerationWriter(Transport& transport, const GenerationMembers& members, Callback on_commit)
    : transport_(transport), on_commit_(std::move(on_commit)) {
  FSTORE_CHECK(members.addresses.size() >= kQuorumSize && members.addresses.size() <= kMemberCount);
  for (const std::string& address : members.addresses) {
    members_.push_back({{.address = address, .progress_time = get_current_time()}, members.id.bind_to_member(address)});
  }
  for (Member& member : members_) tasks_.spawn(run_member(member));
  tasks_.spawn(send_probes());
}

BatchIndex GenerationWriter::append_batch(SharedBytes batch, Position end_position) {
  FSTORE_CHECK(batch->size() <= kMaxBatchBytes);
  const uint64_t byte_count = batch->size() + kBatchOverheadBytes;
  kept_batches_.push_back({std::move(batch), end_position, appended_bytes_});
  appended_bytes_ += byte_count;
  for (Member& member : members_) send_batches(member);
  return get_appended_count() - 1;
}

uint64_t GenerationWriter::get_stream_offset(BatchIndex index) const {
  return index == get_appended_count() ? appended_bytes_ : kept_batches_[index - first_kept_index_].stream_offset;
}

void GenerationWriter::send_batches(Member& member) {
  if (!member.channel || member.has_left) return;
  const uint64_t window_end = get_stream_offset(member.synced_count) + kWindowBytes;
  for (; member.sent_count < get_appended_count() && get_stream_offset(member.sent_count) < window_end;
       ++member.sent_count) {
    const KeptBatch& batch = kept_batches_[member.sent_count - first_kept_index_];
    member.channel->send_message(
        encode_message(Append{member.id, member.sent_count, *batch.bytes, batch.end_position + 1},
                       batch.bytes->size() + kBatchOverheadBytes));
  }
  update_transfer_time(member);
}

void GenerationWriter::update_transfer_time(Member& member) const {
  const bool is_receiving = member.channel && !member.has_left && member.synced_count < member.sent_count;
  const size_t byte_count = is_receiving ? kept_batches_[member.synced_count - first_kept_index_].bytes->size() : 0;
  member.transfer_time = std::min(kTransferTimePerByte * static_cast<int64_t>(byte_count), kMaxTransferTime);
}

Task<> GenerationWriter::run_member(Member& member) {
  for (Backoff backoff; !member.has_left; co_await backoff.sleep()) {
    Result<std::unique_ptr<Channel>> channel =
        co_await transport_.connect(member.address, get_current_time() + kConnectTimeout);
    Status status = channel.map([&](std::unique_ptr<Channel>& opened) { member.channel = std::move(opened); });
    if (status) {
      backoff.reset();
      status = co_await receive_acknowledgments(member);
      member.channel.reset();
      update_transfer_time(member);
    }
    if (!status && !member.has_left) member.last_error = status.error().message;
  }
}

Task<Status> GenerationWriter::receive_acknowledgments(Member& member) {
  member.sent_count = member.synced_count;
  send_batches(member);
  while (!member.has_left) {
    const Result<SharedBytes> message = co_await member.channel->receive_message(kIdleTimeout);
    FSTORE_CO_RETURN_IF_ERROR(message);
    FSTORE_CO_RETURN_IF_ERROR(MessageSet<StateReply>::dispatch_message(**message, [&](const StateReply& reply) {
      if (reply.state.id != member.id || member.has_left) return;
      // A probe's id is the time at which it was sent.
      if (reply.request_id != 0) record_round_trip(member, get_current_time() - TimePoint(Duration(reply.request_id)));
      record_state(member, reply.state);
    }));
  }
  co_return Status();
}

Task<> GenerationWriter::send_probes() {
  while (true) {
    co_await sleep_for(kProbeInterval);
    for (const Member& member : members_) {
      const auto send_time = static_cast<uint64_t>(get_current_time().time_since_epoch().count());
      if (member.channel) member.channel->send_message(encode_message(Probe{member.id, 0, send_time}));
    }
  }
}

void GenerationWriter::record_round_trip(Member& member, Duration duration) {
  member.round_trip_time = std::min(member.round_trip_time, duration);
  std::vector<Duration> times(members_.size());
  std::ranges::transform(members_, times.begin(), &Member::round_trip_time);
  std::ranges::sort(times);
  if (times[kQuorumSize - 1] != Duration::max()) round_trip_time_ = times[kQuorumSize - 1];
}

void GenerationWriter::record_state(Member& member, const GenerationState& state) {
  member.is_sealed = state.status == GenerationStatus::kSealed;
  member.has_left = state.status != GenerationStatus::kOpen;
  member.last_error = member.has_left ? fmt::format("the generation is {}", get_status_name(state.status)) : "";
  // A restarted member may report batches that it never synced, or that it had withheld from a candidate.
  const bool is_acknowledgment = !member.has_left || member.is_sealed;
  const BatchIndex synced_count = is_acknowledgment ? std::min(state.end_index, get_appended_count()) : 0;
  if (synced_count > member.synced_count || (is_acknowledgment && synced_count == get_appended_count())) {
    member.progress_time = get_current_time();
    member.synced_count = synced_count;
    member.sent_count = std::max(member.sent_count, synced_count);
    send_batches(member);
  }

  std::array<BatchIndex, kMemberCount> synced_counts{};
  std::ranges::transform(members_, synced_counts.begin(), &Member::synced_count);
  std::ranges::sort(synced_counts, std::greater());
  const BatchIndex previous_count = std::exchange(committed_count_, synced_counts[kQuorumSize - 1]);
  release_batches();
  if (committed_count_ > previous_count) on_commit_();
}

void GenerationWriter::release_batches() {
  BatchIndex needed_index = committed_count_;
  for (Member& member : members_) {
    if (member.has_left) continue;
    if (get_stream_offset(committed_count_) > get_stream_offset(member.synced_count) + kMaxLagBytes) {
      member.has_left = true;
      member.last_error = fmt::format("it has fallen over {} MiB behind", kMaxLagBytes / kMiB);
    } else {
      needed_index = std::min(needed_index, member.synced_count);
    }
  }
  for (; first_kept_index_ < needed_index; ++first_kept_index_) kept_batches_.pop_front();
}

}  // namespace fstore::quorum
