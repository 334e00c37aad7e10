#pragma once

#include "engine/core/key_sampler.h"
#include "engine/core/snapshot.h"
#include "engine/reads/read_request.h"

namespace fstore {

// Offers `sampler` the keys of a read that `snapshot` has served, for as long as samples are due.
void sample_keys(const ReadRequest& request, const AbsentRows& absent_rows, const Snapshot& snapshot,
                 KeySampler& sampler);

}  // namespace fstore
