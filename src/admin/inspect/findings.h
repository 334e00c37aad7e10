#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "runtime/base/result.h"

namespace fstore::inspect {

// What is wrong with one stored object.
struct Damage {
  std::set<std::string> problems;
  std::set<std::string> tables;  // Those that have a page in the damaged part.
  bool is_missing = false;
};

// Whether `error` describes the stored object, as opposed to the access to it.
inline bool is_damage(const Error& error) {
  return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kCorrupt;
}

struct Findings {
  static constexpr size_t kMaxProblemsPerObject = 4;

  std::map<std::string, Damage> damaged_objects;  // By key.
  std::vector<std::string> notes;                 // What could not be checked or decided.
  uint64_t object_count = 0;                      // Read and checked, like the bytes.
  uint64_t byte_count = 0;

  void add_problem(const std::string& key, std::string problem) {
    std::set<std::string>& problems = damaged_objects[key].problems;
    if (problems.size() < kMaxProblemsPerObject) problems.insert(std::move(problem));
  }
  void add_missing_object(const std::string& key) {
    add_problem(key, "the object is missing");
    damaged_objects[key].is_missing = true;
  }
  // Records the outcome of check_object(). Returns its error unless that is damage.
  Status record_check(const std::string& key, const Status& status) {
    if (status || !is_damage(status.error())) return status;
    status.error().code == ErrorCode::kNotFound ? add_missing_object(key) : add_problem(key, status.error().message);
    return {};
  }
};

}  // namespace fstore::inspect
