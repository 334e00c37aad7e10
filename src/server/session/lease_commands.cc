#include "server/session/lease_commands.h"

#include "cluster/primary/lease_request.h"
#include "storage/format/import.h"

namespace fstore {
namespace {

using Action = LeaseRequest::Action;
using State = Lease::State;

constexpr uint64_t kDefaultLeaseMs = uint64_t{3600} * 1000;
constexpr uint64_t kMaxLeaseMs = kDefaultLeaseMs * 24 * 7;

Result<uint64_t> parse_bounded_integer(std::string_view subject, std::string_view text, uint64_t maximum) {
  Result<uint64_t> value = parse_unsigned_integer(subject, text);
  if (value && (*value == 0 || *value > maximum)) {
    return make_error(ErrorCode::kInvalidArgument, "{} must be from 1 to {}, not {}", subject, maximum, *value);
  }
  return value;
}

tl::unexpected<Error> make_syntax_error(const Command& command, std::string_view syntax) {
  return make_error(ErrorCode::kInvalidArgument, "syntax error: expected {} {}", command.name, syntax);
}

Transaction make_lease_change(Action action, const Lease& lease) {
  return {{.type = Mutation::Type::kChangeLease, .value = encode_value(LeaseRequest{action, lease})}};
}

Result<Transaction> parse_begin(const Command& command, Arguments options, Lease lease) {
  lease.duration_ms = kDefaultLeaseMs;
  // An import must not be begun twice under one id: see storage/metadata/import_markers.h.
  const bool is_export = lease.state == State::kExporting;
  if (is_export && options.size() >= 2 && is_keyword(options[options.size() - 2], "NONCE")) {
    const Result<uint64_t> nonce = parse_bounded_integer("NONCE", options.back(), kMaxLeaseNonce);
    FSTORE_RETURN_IF_ERROR(nonce);
    lease.renewal_count = *nonce << kLeaseNonceShift;
    options = options.first(options.size() - 2);
  }
  if (!options.empty()) {
    if (options.size() != 2 || !is_keyword(options[0], "LEASE")) {
      return make_syntax_error(command, is_export ? "[LEASE ms] [NONCE n]" : "[LEASE ms]");
    }
    const Result<uint64_t> duration_ms = parse_bounded_integer("LEASE", options[1], kMaxLeaseMs);
    FSTORE_RETURN_IF_ERROR(duration_ms);
    lease.duration_ms = *duration_ms;
  }
  return make_lease_change(Action::kBegin, lease);
}

Result<Transaction> parse_renewal(const Command& command, Arguments options, Lease lease) {
  if (!options.empty()) {
    if (options.size() != 2 || !is_keyword(options[0], "MAXPACK")) return make_syntax_error(command, "id [MAXPACK id]");
    const Result<uint64_t> pack = parse_unsigned_integer("MAXPACK", options[1]);
    FSTORE_RETURN_IF_ERROR(pack);
    lease.max_held_pack = *pack;
  }
  return make_lease_change(Action::kRenew, lease);
}

Result<Transaction> parse_commit(const Command& command, Arguments options, const Lease& lease) {
  const bool allows_multiple_tenants = options.size() == 5 && is_keyword(options[4], "MULTITENANT");
  const bool has_prefix = (options.size() == 4 || allows_multiple_tenants) && is_keyword(options[2], "PREFIX");
  const bool replaces = (options.size() == 2 || has_prefix) && is_keyword(options[1], "REPLACE");
  if (options.size() != 1 && !replaces)
    return make_syntax_error(command, "id contents [REPLACE [PREFIX p [MULTITENANT]]]");
  if (has_prefix && !options[3].empty()) FSTORE_RETURN_IF_ERROR(validate_table_name(options[3]));
  Result<ImportContents> contents = decode_object<ImportContents>(options[0]);
  if (!contents) return make_error(ErrorCode::kInvalidArgument, "invalid contents: {}", contents.error().message);
  FSTORE_RETURN_IF_ERROR(validate_import_contents(*contents, lease.id));

  Transaction mutations = make_lease_change(Action::kCommit, lease);
  mutations.push_back({.type = Mutation::Type::kAttachPacks, .value = encode_value(contents->packs)});
  for (ImportedTable& table : contents->tables) {
    FSTORE_RETURN_IF_ERROR(validate_table_name(table.name));
    mutations.push_back({replaces ? Mutation::Type::kReplaceTable : Mutation::Type::kAttachTable, std::move(table.name),
                         encode_value(table.id), encode_value(table.base)});
  }
  if (has_prefix) {
    mutations.push_back({.type = Mutation::Type::kDropOtherTables,
                         .key = std::string(options[3]),
                         .value = encode_value(PrefixDropRequest{lease.id, allows_multiple_tenants})});
  }
  return mutations;
}

}  // namespace

Result<Transaction> parse_lease_command(const Command& command, Arguments arguments) {
  Lease lease{.state = command.name.starts_with("IMPORT") ? State::kImporting : State::kExporting};
  if (command.id == CommandId::kLeaseBegin) return parse_begin(command, arguments.subspan(1), lease);
  const Result<uint64_t> id = parse_bounded_integer("id", arguments[1], kMaxLeaseId);
  FSTORE_RETURN_IF_ERROR(id);
  lease.id = static_cast<LeaseId>(*id);
  if (command.id == CommandId::kLeaseRenew) return parse_renewal(command, arguments.subspan(2), lease);
  if (command.id == CommandId::kImportCommit) return parse_commit(command, arguments.subspan(2), lease);
  return make_lease_change(Action::kEnd, lease);
}

}  // namespace fstore
