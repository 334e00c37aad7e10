// Reads of a pack's stored bytes from one disk, this node's or a peer's.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/intrusive/list.hpp>
#include <optional>

#include "admission/fair_queue.h"
#include "cache/fetch/page_source.h"
#include "storage/object_store/object_store.h"

namespace fstore {

enum class RangeOutcome : uint8_t {
  kStoredBytes,
  kPlainPage,  // From a peer's memory, for a read with a `page_key`.
  kAbsent,
  kOverloaded,  // The disk works, but has refused the read. Asking the store instead would overload that too.
  kFailed,
};

// One read, owned by its requester and used on one executor. Destroying it cancels it.
class RangeRead : public FairQueue::Entry,
                  public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  virtual ~RangeRead() = default;

  [[nodiscard]] bool is_pending() const { return is_queued() || is_linked(); }
  void cancel_read() {
    cancel();
    unlink();
  }
  // `bytes` are unverified, and valid only during the call. Returns a page in them that has failed verification, if
  // any. It may destroy this read and cancel others, but starts none.
  virtual std::optional<PageReference> finish_read(RangeOutcome outcome, std::string_view bytes, TimePoint now) = 0;

  PackId pack = 0;
  ByteRange range;
  size_t page_count = 0;            // Of this node's own reads.
  std::optional<PageKey> page_key;  // If the range is exactly one page.
  bool is_backfill = false;         // Of a peer's disk. It yields to the reads of clients.
  const RequestContext* request = nullptr;
  TimePoint start_time;
};

// The reads that wait for the same transfer.
using RangeReadList = boost::intrusive::list<RangeRead, boost::intrusive::constant_time_size<false>>;

inline RangeRead& take_first_read(RangeReadList& reads) {
  RangeRead& read = reads.front();
  reads.pop_front();
  return read;
}

inline void fail_reads(RangeReadList& reads, TimePoint now) {
  while (!reads.empty()) take_first_read(reads).finish_read(RangeOutcome::kFailed, {}, now);
}

// One executor's access to one disk.
class RangeReader {
 public:
  virtual ~RangeReader() = default;

  [[nodiscard]] virtual PageTier get_tier() const = 0;
  // Of a read that starts now. Absent if the disk does not respond.
  [[nodiscard]] virtual std::optional<Duration> estimate_latency(TimePoint now) const = 0;
  // The read finishes after this call has returned. It fails if the disk stops responding.
  virtual void start_read(RangeRead& read) = 0;
  // True if a read that starts now would join a message that is waiting for more.
  [[nodiscard]] virtual bool has_delayed_batch() const { return false; }
  // Reads the range only to update the estimate, unless a read is pending or recent.
  virtual void start_probe(PackId /*pack*/, ByteRange /*range*/, TimePoint /*now*/) {}
};

// Valid until the caller returns to its executor.
using RangeReaders = boost::container::small_vector<RangeReader*, 8>;

// The disks of one tier. Pages are immutable and verified, so a source affects only speed. Thread-safe.
class CacheSource {
 public:
  virtual ~CacheSource() = default;

  // True if one of the disks would probably deliver the page.
  [[nodiscard]] virtual bool has_page(const PageReference& reference) const = 0;
  // Appends the calling executor's readers of the disks that have `pack`.
  virtual void add_readers(PackId pack, Priority priority, RangeReaders& readers) = 0;
};

}  // namespace fstore
