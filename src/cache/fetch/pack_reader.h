#pragma once

#include <absl/functional/function_ref.h>

#include "cache/fetch/page_source.h"
#include "storage/object_store/object_store.h"

namespace fstore {

// A page source that also has the stored bytes of its packs, and so can serve other nodes.
class PackReader : public PageSource {
 public:
  // Runs on the caller's executor. Passes exactly `range` to `consume`, unverified, or fails: with kNotFound if the
  // pack is not stored.
  virtual Task<Status> read_stored_bytes(PackId pack, ByteRange range, const RequestContext& request,
                                         absl::FunctionRef<void(std::string_view)> consume) = 0;
};

}  // namespace fstore
