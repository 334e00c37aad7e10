#pragma once

#include "storage/format/root.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// Every ended term of a database has a seal. This adds those of the terms before the checkpoint of `root` whose log a
// standby has skipped. Their sequence does not matter, since no node reads the log before the checkpoint.
Task<Status> seal_skipped_terms(ObjectStore& store, Root root);

}  // namespace fstore
