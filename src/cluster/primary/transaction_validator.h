#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <forward_list>
#include <variant>

#include "cluster/primary/condition_reader.h"
#include "cluster/primary/write.h"
#include "engine/core/snapshot.h"

namespace fstore {

// The newest operation on each row, and the imported tables, among some log records. It points into those records.
class RowIndex {
 public:
  void add_operation(const Operation& operation);
  // Does nothing if a later operation on the row has replaced `operation`.
  void remove_operation(const Operation& operation);
  [[nodiscard]] const Operation* find_operation(TableId table, std::string_view key) const;
  [[nodiscard]] const Operation* find_attachment(TableId table) const;

 private:
  struct RowHash {
    size_t operator()(const Operation* operation) const { return compute_hash(operation->key) + operation->table; }
  };
  struct RowEqual {
    bool operator()(const Operation* left, const Operation* right) const {
      return left->table == right->table && left->key == right->key;
    }
  };
  boost::unordered_flat_set<const Operation*, RowHash, RowEqual> operations_;
  boost::unordered_flat_map<TableId, const Operation*> attachments_;
};

struct Schema {
  TableNames names;
  TableId next_table_id = 0;
  std::shared_ptr<const Leases> leases;
};

// A valid transaction. The record points into the transaction and into `buffers`.
struct ResolvedTransaction {
  LogRecord record;
  Schema schema;  // After the transaction.
  std::forward_list<std::string> buffers;
  LeaseId new_lease = 0;
};
// A condition cannot be evaluated before the ConditionReader's missing pages are fetched.
struct MissingPages {};
// The failure's position is not set.
using Validation = std::variant<ResolvedTransaction, WriteResult, MissingPages>;

// Applies an attachment to `names` and appends its operations to `record`, unless it fails.
std::optional<WriteResult> resolve_attachment(const Mutation& mutation, TableNames& names, LogRecord& record);

// Validates against the state after all records sequenced so far: `schema`, and `uncommitted_rows` over `snapshot`.
Validation validate_transaction(const Transaction& transaction, const Schema& schema, const RowIndex& uncommitted_rows,
                                const Snapshot& snapshot, ConditionReader& conditions, bool skips_attachments = false);

}  // namespace fstore
