// Reads of the change feed and their results, independent of any protocol.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "engine/core/table_names.h"
#include "engine/reads/read_request.h"

namespace fstore {

enum class ChangeKind : uint8_t { kPut, kDelete, kExpire, kCreate, kDrop, kRename, kImport };

// An operation of the log, with the name that its table had at that point.
struct Change {
  Position position = 0;
  TableName::Pointer table;
  std::string_view key;
  std::string_view value;    // Of a put, or the new name of a renamed table.
  uint64_t deadline_ms = 0;  // Of a put whose row expires. Otherwise 0.
  ChangeKind kind = ChangeKind::kPut;
};

// The changes of one segment. It is immutable.
struct ChangeChunk {
  SharedBytes bytes;  // The segment, which the changes point into.
  std::vector<Change> changes;
  Position end_position = 0;
  TimePoint creation_time;

  [[nodiscard]] size_t get_memory_bytes() const {
    return sizeof(ChangeChunk) + bytes->capacity() + changes.capacity() * sizeof(Change);
  }
};

// A change as one consumer sees it. A table that is renamed out of its prefixes is dropped, and one that is renamed
// into them is imported.
struct SelectedChange {
  const Change* source = nullptr;
  ChangeKind kind = ChangeKind::kPut;
  uint32_t prefix_index = 0;  // In FeedRequest::prefixes.

  [[nodiscard]] std::string_view get_table() const {
    return kind == ChangeKind::kImport && source->kind == ChangeKind::kRename ? source->value
                                                                              : source->table->get_name();
  }
  // At least what it takes in a reply, as the first change of its record.
  [[nodiscard]] size_t get_max_encoded_bytes() const {
    constexpr size_t kOverheadBytes = 112;
    return kOverheadBytes + source->table->get_name().size() + source->key.size() + source->value.size();
  }
};

struct FeedRequest {
  Position cursor = 0;
  std::vector<std::string> prefixes;  // Of the selected tables, in byte order. None starts with another.
  size_t max_record_count = kDefaultRowLimit;
  // Until then it waits for a selected change, or for the node to reach `cursor`.
  TimePoint wait_deadline = kDistantPast;
  TenantId tenant = kNoTenant;  // Whose share of the history it uses.
  float weight = 1;
};

// All selected changes after the request's cursor and up to `next_cursor`, unless it has a `refusal`.
struct FeedBatch {
  Position next_cursor = 0;
  std::vector<SelectedChange> changes;
  std::vector<std::shared_ptr<const ChangeChunk>> chunks;  // They own the changes.
  size_t record_count = 0;
  size_t max_encoded_bytes = 0;
  bool is_at_end = false;  // `next_cursor` is the end of the log on this node.
  std::optional<Refusal> refusal;
  std::string reason;
  std::string store_error;

  // Requires changes. A read from this cursor starts with the same ones. A batch can keep far more memory than its
  // reply takes, so a request releases it before a wait, and repeats it from here.
  [[nodiscard]] Position get_cursor_before_changes() const { return changes.front().source->position - 1; }
};

}  // namespace fstore
