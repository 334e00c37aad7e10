#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include "runtime/base/executor.h"

namespace fstore {

// One T for each executor that asks for one. Lock-free.
template <typename T>
class ExecutorLocal {
 public:
  ExecutorLocal() = default;
  ~ExecutorLocal() {
    for (const Entry* entry = first_; entry != nullptr;) delete std::exchange(entry, entry->next);
  }
  ExecutorLocal(const ExecutorLocal&) = delete;
  ExecutorLocal& operator=(const ExecutorLocal&) = delete;

  // The calling executor's value, which its first call constructs from `arguments`.
  T& get_value(auto&... arguments) {
    const Executor* executor = &Executor::get_current();
    for (const Entry* entry = first_; entry != nullptr; entry = entry->next) {
      if (entry->executor == executor) return *entry->value;
    }
    auto* entry = new Entry{executor, std::make_unique<T>(arguments...), first_};
    while (!first_.compare_exchange_weak(entry->next, entry)) {
    }
    return *entry->value;
  }

  // `visit` may use only the thread-safe methods of each value.
  void visit_values(auto visit) const {
    for (const Entry* entry = first_; entry != nullptr; entry = entry->next) visit(std::as_const(*entry->value));
  }

 private:
  // Every executor reads the entries, so they share no cache line with mutable data.
  struct alignas(64) Entry {
    const Executor* executor;
    std::unique_ptr<T> value;
    Entry* next;
  };

  std::atomic<Entry*> first_ = nullptr;
};

}  // namespace fstore
