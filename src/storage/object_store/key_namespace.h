#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

namespace fstore {

// A random number in the stored names of a database's objects. Two databases that use one prefix in turn share no
// name, so no request of the earlier one can overwrite or delete an object of the later one, however late it arrives.
//
//   Key                              Stored key
//   DIRECTORY/TERM/NUMBER[.SUFFIX]   DIRECTORY/TERM/<namespace>NUMBER[.SUFFIX], unless TERM is 0
//   hot-sets/HASH                    hot-sets/<namespace>HASH
//   NAME                             NAME.<namespace>, except for `root`, `copy` and `hot-set`
//
// The other keys are stored as they are. They have random names, or are replaced only by compare-and-swap.
struct KeyNamespace {
  uint64_t id = 0;  // Has 12 decimal digits, or is 0: all keys are then stored as they are.

  static KeyNamespace from_random_bits(uint64_t random_bits);
  // The inverse of qualify_key() for a key with a directory. Returns any other `stored_key` with the namespace 0.
  static std::pair<KeyNamespace, std::string> split_key(std::string stored_key);

  // Returns the stored key.
  [[nodiscard]] std::string qualify_key(std::string key) const;
  // Does the same to each key with a directory in `text`, so that a message names the object as an S3 tool lists it.
  [[nodiscard]] std::string qualify_keys_in_text(std::string text) const;

  bool operator==(const KeyNamespace&) const = default;
  static void visit_fields(auto& self, auto& archive) { archive(self.id); }
};

}  // namespace fstore
