#include "router/session/request_tenants.h"

namespace fstore::router {

void add_read_tenants(const ReadRequest& read, const TenantRule& rule, TenantSet& tenants) {
  for (size_t index = 0; index < read.rows.size(); index += 2) {
    tenants.add_tenant(rule.get_tenant_name(read.rows[index]));
  }
  if (read.type == ReadRequest::Type::kScan) tenants.add_tenant(rule.get_tenant_name(read.table));
  // Clients check a token with LIMIT 0, whose reply shows no table.
  if (read.type == ReadRequest::Type::kListTables && read.limit != 0) {
    const std::string_view name = rule.get_tenant_name(read.prefix);
    const bool has_one_tenant = rule.depth != 0 && name.size() < read.prefix.size();
    has_one_tenant ? tenants.add_tenant(name) : tenants.add_all_tenants();
  }
}

void add_write_tenants(const Command& command, Arguments arguments, const TenantRule& rule, TenantSet& tenants) {
  switch (command.id) {
    case CommandId::kRowPut:
    case CommandId::kRowDelete:
    case CommandId::kRowCompareAndSet:
    case CommandId::kRowIncrement:
    case CommandId::kRowPutExpiring:
    case CommandId::kRowExpire:
      return tenants.add_tenant(rule.get_tenant_name(arguments[1]));
    case CommandId::kTableCreate:
    case CommandId::kTableDrop:
    case CommandId::kTableRename:
    case CommandId::kTableTruncate:
      for (const std::string_view table : arguments.subspan(1)) tenants.add_tenant(rule.get_tenant_name(table));
      return;
    case CommandId::kString:  // Only its reply names the table.
    case CommandId::kLeaseBegin:
    case CommandId::kLeaseRenew:
    case CommandId::kLeaseEnd:
      return;
    default:
      return tenants.add_all_tenants();
  }
}

}  // namespace fstore::router
