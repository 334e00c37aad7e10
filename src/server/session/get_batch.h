#pragma once

#include <optional>

#include "server/auth/permissions.h"
#include "server/resp/request_parser.h"
#include "server/session/row_batch.h"
#include "server/session/session_context.h"

namespace fstore {

// Looks up the rows of ROW.GET requests together before they execute, so that their CPU cache misses overlap. Each
// request then executes as usual, with all its checks, and takes its row from here if the snapshot is still the same.
//
// A request is identified by the address of its bytes, which must therefore not change during the batch's lifetime.
// Batches nest: that of a session also offers the rows that the enclosing one looked up for several connections.
class GetBatch {
 public:
  // Opens a ReadSection, and is `worker.get_batch` until it is destroyed.
  explicit GetBatch(SessionWorker& worker);
  ~GetBatch() { worker_.get_batch = enclosing_batch_; }
  GetBatch(const GetBatch&) = delete;
  GetBatch& operator=(const GetBatch&) = delete;

  // Adds the ROW.GET requests at the start of `input`, up to kMaxBatchSize in all and up to the first that is not
  // permitted. It overwrites `worker.arguments`.
  void add_requests(std::string_view input, const Permissions& permissions);
  void look_up_rows(const Snapshot& snapshot);

  // Called before each request is parsed. If `input` starts with a ROW.GET that has not been looked up in `snapshot`,
  // it and the gets that follow replace the content of this batch. `snapshot` may be null.
  void select_request(std::string_view input, const Snapshot* snapshot, const Permissions& permissions);
  // The row of the selected request, if that is the one with these arguments and its lookup in `snapshot` found the
  // table and all pages. Otherwise null.
  [[nodiscard]] const ValueLookup* get_selected_row(Arguments table_and_key, const Snapshot& snapshot) const {
    return selection_.snapshot == &snapshot && selection_.key == table_and_key[1].data() ? selection_.row : nullptr;
  }
  [[nodiscard]] bool has_unused_rows() const { return next_index_ < request_addresses_.size(); }

 private:
  struct Selection {
    const Snapshot* snapshot = nullptr;
    const char* key = nullptr;
    const ValueLookup* row = nullptr;
  };

  std::optional<Selection> take_request(const char* address, const Snapshot* snapshot);

  SessionWorker& worker_;
  ReadSection section_;
  GetBatch* enclosing_batch_;
  const Snapshot* snapshot_ = nullptr;  // Of the lookup.
  size_t next_index_ = 0;               // Requests execute in the order in which they were added.
  Selection selection_;
  boost::container::static_vector<const char*, kMaxBatchSize> request_addresses_;
  RowBatch rows_;
};

}  // namespace fstore
