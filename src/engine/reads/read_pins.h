#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "engine/core/engine.h"
#include "engine/reads/snapshot_budget.h"

namespace fstore {

// The snapshot of some pending reads of one thread, so its reference count is in that thread's CPU cache.
class ReadPin {
 public:
  // See SnapshotPin.
  ReadPin(const Snapshot& snapshot, Reclaimer& reclaimer) : pin_(std::in_place, snapshot, reclaimer) {}

  // Null once the pin is revoked, which can happen whenever its reads are suspended.
  [[nodiscard]] const Snapshot* get_snapshot() const { return pin_ ? &**pin_ : nullptr; }
  // True once it has outlived an adoption.
  [[nodiscard]] bool counts_toward_budget() const { return expiry_ != nullptr; }

 private:
  friend class ReadPins;

  std::optional<SnapshotPin> pin_;
  std::shared_ptr<Signal> expiry_;  // From the SnapshotBudget.
};

// The pins of one executor's reads. It adds those that outlive an adoption to the SnapshotBudget, and revokes those
// that the budget expires.
class ReadPins {
 public:
  // The references must outlive it.
  ReadPins(Executor& executor, Engine& engine, Reclaimer& reclaimer, SnapshotBudget& budget)
      : executor_(executor), engine_(engine), reclaimer_(reclaimer), budget_(budget) {}
  ~ReadPins();
  ReadPins(const ReadPins&) = delete;
  ReadPins& operator=(const ReadPins&) = delete;

  // Inside the ReadSection that obtained `snapshot`. A SnapshotPin writes a counter and takes a lock that all threads
  // share, so the reads of some milliseconds use the same one.
  std::shared_ptr<const ReadPin> pin_snapshot(const Snapshot& snapshot);

 private:
  void start_timer();
  void release_recent_pin();
  void enforce_budget();

  Executor& executor_;
  Engine& engine_;
  Reclaimer& reclaimer_;
  SnapshotBudget& budget_;
  std::shared_ptr<ReadPin> recent_pin_;
  std::vector<std::weak_ptr<ReadPin>> earlier_pins_;
  std::optional<TimerId> timer_;  // Runs while there is any pin.
};

}  // namespace fstore
