#pragma once

#include <atomic>

#include "runtime/base/result.h"
#include "tools/load_generator/options.h"
#include "tools/load_generator/report.h"

namespace fstore::bench {

// Loads the data set, runs the workload, verifies the final state and returns the report. An error means that the
// workload never started. Setting `is_interrupted` ends the workload early; the verification still runs.
Result<Report> run_benchmark(Options options, const std::atomic<bool>& is_interrupted);

}  // namespace fstore::bench
