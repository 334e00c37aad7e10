#pragma once

#include <atomic>

#include "tools/load_generator/dataset.h"

namespace fstore::bench {

// Imports the initial tables of the options' shard through `options.store_url`, replacing those of earlier runs.
// Returns a position that has them. The rows depend only on the seed and the options of the data set.
Result<history::Position> import_dataset(const Options& options, const Dataset& dataset,
                                         const std::atomic<bool>& is_interrupted);

}  // namespace fstore::bench
