#pragma once

#include <array>
#include <boost/container/static_vector.hpp>

#include "engine/reads/row_batch.h"
#include "server/session/request.h"

namespace fstore {

// Parsed requests, of one session or of several, that are about to execute. The rows of their gets are looked up
// together, so that the CPU cache misses overlap. Each request still passes all its checks when it executes.
class RequestBatch {
 public:
  explicit RequestBatch(ReadService& service)
      : service_(service), loader_(service.fetcher, PageLoader::Mode::kReader) {}

  [[nodiscard]] size_t get_request_count() const { return requests_.size(); }
  [[nodiscard]] bool is_full() const { return requests_.size() == kMaxBatchSize; }
  Request& get_request(size_t index) { return requests_[index]; }
  // The storage for the arguments of the request that is added next.
  std::vector<std::string_view>& get_next_arguments() { return arguments_[requests_.size()]; }
  template <typename... Values>
  Request& add_request(Values&&... values) {
    row_indexes_[requests_.size()] = kNoRow;
    return requests_.emplace_back(std::forward<Values>(values)...);
  }
  // Includes a request, which is a valid get, in the lookup.
  void add_row(size_t index) {
    const ReadRequest& read = requests_[index].read;
    row_indexes_[index] = static_cast<uint8_t>(rows_.get_row_count());
    rows_.add_row(read.get_table(), read.get_key(0));
  }
  void clear();

  // These two are called inside one ReadSection. `snapshot` may be null.
  void look_up_rows(const Snapshot* snapshot);
  [[nodiscard]] FirstLookup get_lookup(size_t index) const {
    const size_t row_index = row_indexes_[index];
    const ValueLookup* row = snapshot_ != nullptr && row_index != kNoRow ? rows_.get_result(row_index) : nullptr;
    if (row == nullptr) return {};
    if (!row->is_missing_page) return {snapshot_, row};
    return {snapshot_, nullptr, rows_.get_missing_pages(row_index, loader_.get_missing_pages()),
            rows_.get_table_id(row_index)};
  }

 private:
  static constexpr uint8_t kNoRow = UINT8_MAX;

  ReadService& service_;
  const Snapshot* snapshot_ = nullptr;  // Of the lookup.
  std::array<uint8_t, kMaxBatchSize> row_indexes_{};
  PageLoader loader_;
  RowBatch rows_;
  std::array<std::vector<std::string_view>, kMaxBatchSize> arguments_;
  boost::container::static_vector<Request, kMaxBatchSize> requests_;
};

}  // namespace fstore
