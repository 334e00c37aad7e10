// Reads the whole data set from the primary, with LATEST on each connection's first read. Each request is retried until
// the setup timeout.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "tools/load_generator/context.h"
#include "tools/load_generator/monitor.h"

namespace fstore::bench {

using AnswerHandler = absl::FunctionRef<void(history::Read&&)>;

// Returns the existing tables, and passes each answer to `handle_answer`.
Result<std::vector<TableNumber>> list_tables(Context& context, const Monitor& monitor, AnswerHandler handle_answer);

// Reads each table from Dataset::get_first_scanned_key(). Several threads call `handle_answer`, but only one of them
// for each table.
Status scan_tables(Context& context, const Monitor& monitor, const std::vector<TableNumber>& tables,
                   AnswerHandler handle_answer);

// Reads `rows`, whose tables exist, on several threads.
Status get_rows(Context& context, const Monitor& monitor, std::span<const history::Row> rows,
                AnswerHandler handle_answer);

}  // namespace fstore::bench
