#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <utility>
#include <vector>

#include "runtime/base/executor.h"
#include "runtime/base/mutex.h"
#include "runtime/base/section_buffer.h"

namespace fstore {

// Epoch-based reclamation. A thread inside a ReadSection may follow shared pointers without counting references,
// because an object that is unlinked and then retired is destroyed only after every section that was open has closed.
// A stalled reader delays destruction and nothing else.
class Reclaimer {
 public:
  // The registration of one reading thread. It occupies its own cache line.
  class alignas(64) Reader {
   public:
    explicit Reader(Reclaimer& reclaimer);
    ~Reader();

   private:
    friend class Reclaimer;
    friend class ReadSection;
    Reclaimer& reclaimer_;
    std::atomic<uint64_t> epoch_ = 0;  // 0 outside a section.
    int depth_ = 0;
  };

  // Thread-safe. `owner` is any movable value; destroying it releases the unlinked object.
  template <typename Owner>
  void retire(Owner owner) {
    Callback holder = [owner = std::move(owner)] { static_cast<void>(owner); };
    const MutexLock lock(mutex_);
    retired_.push_back(std::move(holder));
  }

  // Destroys what no reader can reach any more. Called periodically, by one thread.
  void collect();

 private:
  friend class ReadSection;
  friend class CountedReadSection;

  struct Batch {
    uint64_t safe_epoch;
    std::vector<Callback> owners;
  };

  alignas(64) std::atomic<uint64_t> epoch_ = 1;
  alignas(64) std::atomic<size_t> counted_section_count_ = 0;
  alignas(64) Mutex mutex_;
  std::vector<Reader*> readers_ ABSL_GUARDED_BY(mutex_);
  std::vector<Callback> retired_ ABSL_GUARDED_BY(mutex_);
  std::deque<Batch> batches_;
};

// May nest. Must not stay open across a coroutine suspension.
class ReadSection {
 public:
  explicit ReadSection(Reclaimer::Reader& reader) : reader_(reader) {
    // Sequentially consistent: either collect() sees this store, or this thread sees everything unlinked before it.
    if (reader_.depth_++ == 0) reader_.epoch_ = reader_.reclaimer_.epoch_.load();
    SectionBuffer::open_section();
  }
  ~ReadSection() {
    SectionBuffer::close_section();
    if (--reader_.depth_ == 0) reader_.epoch_.store(0, std::memory_order_release);
  }
  ReadSection(const ReadSection&) = delete;
  ReadSection& operator=(const ReadSection&) = delete;

 private:
  Reclaimer::Reader& reader_;
};

// The protection of a ReadSection for a thread that has no Reader. It never blocks, but all threads share its counter,
// and collect() destroys nothing while one is open, so it suits infrequent sections of a few instructions.
class CountedReadSection {
 public:
  // Sequentially consistent: either collect() sees this increment, or this thread sees everything unlinked before it.
  explicit CountedReadSection(Reclaimer& reclaimer) : count_(reclaimer.counted_section_count_) { ++count_; }
  ~CountedReadSection() { --count_; }
  CountedReadSection(const CountedReadSection&) = delete;
  CountedReadSection& operator=(const CountedReadSection&) = delete;

 private:
  std::atomic<size_t>& count_;
};

}  // namespace fstore
