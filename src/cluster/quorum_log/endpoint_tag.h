// A duplicate with the same bucket and prefix in another store has the id and the log nodes of its original. So that
// neither deletes the other's generations, the upper half of each nonce names the endpoint of its creator's store.
#pragma once

#include "storage/format/coding.h"
#include "storage/object_store/object_store.h"

namespace fstore {

using EndpointTag = uint32_t;

inline EndpointTag compute_endpoint_tag(const ObjectStore& store) {
  return static_cast<EndpointTag>(compute_hash(store.get_endpoint()));
}

inline EndpointTag get_endpoint_tag(uint64_t generation_nonce) { return generation_nonce >> 32; }

// The nonces of a term count up from this value, which leaves room for 2^31 of them.
inline uint64_t make_first_nonce(EndpointTag tag, uint64_t random_bits) {
  return uint64_t{tag} << 32 | (random_bits & INT32_MAX);
}

// True if one primary may have used `later_nonce` after `nonce`.
inline bool follows_nonce(uint64_t later_nonce, uint64_t nonce) {
  constexpr uint64_t kMaxNonceCount = 1'000'000;  // Of one term.
  return later_nonce > nonce && later_nonce - nonce < kMaxNonceCount;
}

}  // namespace fstore
