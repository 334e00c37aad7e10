#pragma once

#include <string>

#include "storage/format/stored_format.h"
#include "storage/metadata/store_challenge.h"

namespace fstore {

// A follower that receives the log from this node.
struct SubscriberInfo {
  std::string address;  // Advertised.
  NodeId node_id = 0;
  StoredFormat newest_stored_format = StoredFormat::k1;
  bool is_cache_only = false;
  uint64_t max_overlay_bytes = UINT64_MAX;
};

}  // namespace fstore
