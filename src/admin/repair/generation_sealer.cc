#include "admin/repair/generation_sealer.h"

#include "quorum/client/member_link.h"

namespace fstore::repair {
namespace {

Task<Status> seal_member(quorum::MemberLink& link, uint64_t database_id, Duration timeout) {
  const Result<quorum::Description> description =
      co_await link.send_request(quorum::Describe(), get_current_time() + timeout);
  FSTORE_CO_RETURN_IF_ERROR(description);
  for (const quorum::GenerationState& state : description->generations) {
    if (state.id.database_id != database_id) continue;
    FSTORE_CO_RETURN_IF_ERROR(co_await link.send_request(quorum::Seal{state.id}, get_current_time() + timeout));
  }
  co_return Status();
}

}  // namespace

Task<Status> seal_generations(Transport& transport, const LogNodeInfos& infos, uint64_t database_id, Duration timeout) {
  quorum::MemberLinks links(transport);
  for (const auto& [address, info] : infos) {
    if (!info) continue;
    const Status status = co_await seal_member(links.get_link(address), database_id, timeout);
    if (!status) {
      co_return make_error(status.error().code, "cannot seal the log node {}, so nothing was repaired: {}", address,
                           status.error().message);
    }
  }
  co_return Status();
}

}  // namespace fstore::repair
