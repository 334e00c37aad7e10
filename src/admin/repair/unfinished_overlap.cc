#include "admin/repair/unfinished_overlap.h"

#include "quorum/client/member_link.h"
#include "storage/format/log_segment.h"

namespace fstore::repair {
namespace {

using quorum::GenerationId;
using quorum::GenerationState;

struct WrittenGeneration {
  std::vector<std::string> addresses;  // Of the members that have batches.
  bool is_trimmed = false;             // A root has named it.
};

GenerationId remove_address_hash(GenerationId id) { return {id.database_id, id.term, id.nonce}; }

std::map<GenerationId, WrittenGeneration> list_written_generations(const LogNodeInfos& infos, uint64_t database_id) {
  std::map<GenerationId, WrittenGeneration> generations;
  for (const auto& [address, info] : infos) {
    if (!info) continue;
    for (const GenerationState& state : info->list_generations(database_id)) {
      if (state.end_index == 0 || state.status == quorum::GenerationStatus::kUnknown) continue;
      WrittenGeneration& generation = generations[remove_address_hash(state.id)];
      generation.addresses.push_back(address);
      generation.is_trimmed |= state.first_index > 0;
    }
  }
  return generations;
}

Task<Result<uint64_t>> read_first_sequence(quorum::MemberLinks& links, GenerationId id,
                                           std::vector<std::string> addresses, Duration timeout) {
  for (const std::string& address : addresses) {
    const quorum::Read request{id.bind_to_member(address), 0};
    Result<quorum::StateReply> reply =
        co_await links.get_link(address).send_request(request, get_current_time() + timeout);
    if (!reply || reply->batches.empty()) continue;
    const Result<Segment> batch = decode_segment(share_bytes(std::move(reply->batches.front())));
    if (batch) co_return batch->header.slot.sequence;
  }
  co_return make_error(ErrorCode::kUnavailable, "no log node delivers the first batch of generation {}",
                       id.to_string());
}

}  // namespace

Task<Result<LogNodeInfos>> remove_unfinished_overlaps(Transport& transport, LogNodeInfos infos, uint64_t database_id,
                                                      uint64_t end_sequence, Duration timeout) {
  quorum::MemberLinks links(transport);
  std::optional<Term> previous_term;
  for (const auto& [id, generation] : list_written_generations(infos, database_id)) {
    if (std::exchange(previous_term, id.term) != id.term || generation.is_trimmed) continue;
    const Result<uint64_t> first_sequence = co_await read_first_sequence(links, id, generation.addresses, timeout);
    FSTORE_CO_RETURN_IF_ERROR(first_sequence);
    if (*first_sequence <= end_sequence) continue;
    for (const std::string& address : generation.addresses) {
      std::erase_if(infos.at(address)->description.generations,
                    [&](const GenerationState& state) { return remove_address_hash(state.id) == id; });
    }
  }
  co_return infos;
}

}  // namespace fstore::repair
