#pragma once

#include <vector>

#include "cluster/primary/sequencer.h"

namespace fstore {

// Carries writes from the reader threads to the control thread, in order.
//
// That thread limits the write rate, and a write's memory is in the CPU cache of another core. Handling a group of
// writes at a time lets their cache misses overlap. See journal/write-throughput.md.
class WriteInbox {
 public:
  using Consumer = absl::AnyInvocable<void(ClientWrite)>;

  // `consume` is called on `control`.
  WriteInbox(Executor& control, const Engine& engine, Consumer consume)
      : control_(control), engine_(engine), consume_(std::move(consume)) {}

  // Thread-safe.
  void add_write(ClientWrite write);

 private:
  void consume_writes();
  void prefetch_writes(std::span<const ClientWrite> writes) const;

  Executor& control_;
  const Engine& engine_;
  Consumer consume_;
  std::vector<ClientWrite> taken_;
  size_t consumed_count_ = 0;  // Of `taken_`.

  alignas(64) Mutex mutex_;
  std::vector<ClientWrite> added_ ABSL_GUARDED_BY(mutex_);
  bool is_scheduled_ ABSL_GUARDED_BY(mutex_) = false;  // consume_writes() is posted or running.
};

}  // namespace fstore
