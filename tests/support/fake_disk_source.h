#pragma once

#include <map>

#include "cache/fetch/range_reader.h"

namespace fstore {

// A disk without a queue, for any executor of a Scheduler.
class FakeDiskSource final : public CacheSource, private RangeReader {
 public:
  [[nodiscard]] bool has_page(const PageReference& reference) const override {
    return !get_pack(reference.pack).empty();
  }
  void add_readers(PackId pack, Priority /*priority*/, RangeReaders& readers) override {
    ++call_count;
    if (!get_pack(pack).empty()) readers.push_back(this);
  }

  std::map<PackId, std::string> packs;
  std::string bytes;  // Of every other pack.
  PageTier tier = PageTier::kDisk;
  Duration latency{};
  bool is_failing = false;
  bool is_overloaded = false;  // It then refuses sheddable reads.
  RequestContext last_request;
  size_t call_count = 0;
  size_t read_count = 0;
  size_t max_pending_count = 0;
  std::vector<PageReference> damaged_pages;

 private:
  [[nodiscard]] std::string_view get_pack(PackId pack) const { return packs.contains(pack) ? packs.at(pack) : bytes; }
  [[nodiscard]] PageTier get_tier() const override { return tier; }
  [[nodiscard]] std::optional<Duration> estimate_latency(TimePoint /*now*/) const override { return latency; }
  void start_read(RangeRead& read) override {
    max_pending_count = std::max(max_pending_count, ++pending_count_);
    last_request = *read.request;
    RangeReadList reads;
    reads.push_back(read);
    Executor::get_current().start_timer(read.start_time + latency, [this, reads = std::move(reads)]() mutable {
      --pending_count_;
      ++read_count;
      if (is_failing) fail_reads(reads, get_current_time());
      if (!reads.empty()) deliver_bytes(take_first_read(reads));
    });
  }
  void deliver_bytes(RangeRead& read) {
    const std::string_view pack = get_pack(read.pack);
    if (is_overloaded && read.request->is_sheddable) {
      read.finish_read(RangeOutcome::kOverloaded, {}, get_current_time());
    } else if (read.range.offset + read.range.length > pack.size()) {
      read.finish_read(RangeOutcome::kAbsent, {}, get_current_time());
    } else if (const auto page = read.finish_read(
                   RangeOutcome::kStoredBytes, pack.substr(read.range.offset, read.range.length), get_current_time())) {
      damaged_pages.push_back(*page);
    }
  }

  size_t pending_count_ = 0;
};

}  // namespace fstore
