#pragma once

#include <atomic>

#include "base/result.h"
#include "bench/options.h"
#include "bench/report.h"

namespace fstore::bench {

// Loads the data set, runs the workload, verifies the final state and returns the figures. An error means that the
// workload never started. Setting `is_interrupted` ends the workload early; the verification still runs.
Result<Report> run_benchmark(Options options, const std::atomic<bool>& is_interrupted);

}  // namespace fstore::bench
