// Row values that resemble a shop's documents: repeated field names and enumerations, and random identifiers,
// amounts, times and words.
#pragma once

#include <string>

#include "tools/history/event.h"
#include "tools/history/value_stamp.h"
#include "tools/load_generator/random.h"

namespace fstore::bench {

inline constexpr size_t kMinJsonRowSize = 64;

// Replaces `output` with an order, a product or a customer, depending on `table`, of exactly `size` bytes. It ends with
// ValueStamp::kSize spaces, which a stamp or checksum may overwrite. Requires `size` >= kMinJsonRowSize.
void generate_json_row(history::TableNumber table, size_t size, Random& random, std::string& output);

}  // namespace fstore::bench
