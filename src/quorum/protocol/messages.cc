#include "quorum/protocol/messages.h"

namespace fstore::quorum {

std::string GenerationId::to_string() const { return fmt::format("{:016x}/{}/{:016x}", database_id, term, nonce); }

std::string_view get_status_name(GenerationStatus status) {
  switch (status) {
    case GenerationStatus::kOpen:
      return "open";
    case GenerationStatus::kSealed:
      return "sealed";
    case GenerationStatus::kRestarted:
      return "restarted";
    case GenerationStatus::kUnknown:
      break;
  }
  return "unknown";
}

}  // namespace fstore::quorum
