#include "server/session/request_batch.h"

namespace fstore {

void RequestBatch::clear() {
  requests_.clear();
  rows_.clear();
  loader_.forget_missing_pages();
  snapshot_ = nullptr;
}

void RequestBatch::look_up_rows(const Snapshot* snapshot) {
  if (snapshot == nullptr || rows_.get_row_count() == 0) return;
  rows_.look_up_rows(*snapshot, service_.tables, loader_);
  snapshot_ = snapshot;
}

}  // namespace fstore
