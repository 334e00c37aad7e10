#include "engine/core/memtable.h"

#include <boost/container/small_vector.hpp>
#include <memory>
#include <span>
#include <utility>

#include "engine/core/persistent_map.h"
#include "runtime/base/prefetch.h"
#include "storage/format/key_filter.h"
#include "storage/format/lease.h"

#include "storage/format/manifest.h"

namespace fstore {
namespace {

constexpr unsigned kBranchingFactor = 4;
constexpr size_t kMaxTablesPerBucket = 4;
constexpr size_t kBucketGrowthFactor = 8;

struct Version {
  Position position;
  std::string_view value;
  bool is_deleted;
  uint64_t deadline_ms : kDeadlineBits;
  const Version* older;

  [[nodiscard]] Row get_row(std::string_view key) const { return {key, value, is_deleted, deadline_ms}; }
};

// Ids are consecutive within blocks of kImportTableCount, of which often only the first few are used.
uint64_t hash_table(TableId table) { return table + table / kImportTableCount * 0x9E3779B97F4A7C15; }

uint64_t hash_table_key(TableId table, uint64_t key_hash) { return key_hash + table * 0x9E3779B97F4A7C15; }

}  // namespace

// Followed in memory by `height` links and the key.
struct Memtable::Node {
  using Link = std::atomic<Node*>;

  std::atomic<const Version*> newest = nullptr;
  std::atomic<const Node*> previous = nullptr;  // On the lowest level. The first node has the head.
  const Node* created_before = nullptr;         // In any table. Heads are left out.
  TableId table = kNoTable;
  uint32_t key_length = 0;
  uint32_t height = 0;

  [[nodiscard]] Link* get_links() const { return reinterpret_cast<Link*>(const_cast<Node*>(this) + 1); }
  [[nodiscard]] Node* get_next(size_t level = 0) const { return get_links()[level].load(std::memory_order_acquire); }
  [[nodiscard]] std::string_view get_key() const {
    return {reinterpret_cast<const char*>(get_links() + height), key_length};
  }

  [[nodiscard]] std::optional<Row> find_version(Position position) const {
    for (const Version* version = newest; version != nullptr; version = version->older) {
      if (version->position <= position) return version->get_row(get_key());
    }
    return std::nullopt;
  }

  // The two neighbours of a key. Both come from one read of the link between them, which an insertion may change.
  struct Gap {
    const Node* before;  // The last node with a smaller key, or the head.
    Node* after;
  };

  // Called on a head. An absent `key` is greater than all keys. `path` receives Gap::before for each level.
  [[nodiscard]] Gap find_gap(std::optional<std::string_view> key, std::span<const Node*> path = {}) const {
    Gap gap{this, nullptr};
    for (size_t level = kMaxHeight; level-- > 0;) {
      while (true) {
        gap.after = gap.before->get_next(level);
        if (gap.after == nullptr || (key && gap.after->get_key() >= *key)) break;
        gap.before = gap.after;
      }
      if (!path.empty()) path[level] = gap.before;
    }
    return gap;
  }
};

struct Memtable::TableEntry {
  TableId table;
  Node* head;
  const TableEntry* next;
};

void Memtable::retain_segment(SharedBytes segment_bytes) {
  byte_count_.store(get_byte_count() + segment_bytes->size(), std::memory_order_relaxed);
  segments_.push_back(std::move(segment_bytes));
}

void Memtable::add_row(const Operation& operation, Position position) {
  const uint64_t hash = hash_table_key(operation.table, compute_hash(operation.key));
  std::atomic<uint64_t>& filter_word = filter_[get_filter_word_index(hash, kFilterWordCount)];
  const uint64_t old_word = filter_word.load(std::memory_order_relaxed);
  const uint64_t new_word = old_word | get_filter_mask(hash);
  filter_word.store(new_word, std::memory_order_relaxed);  // Only this thread writes it.

  // For a new row, the shortcut would only cost a CPU cache miss.
  Node* node = new_word == old_word ? find_shortcut(hash, operation.table, operation.key) : nullptr;
  if (node == nullptr) node = find_or_create_node(operation.table, operation.key);
  const auto* version = new (allocate_bytes(sizeof(Version)))
      Version{position, operation.value, operation.type != OperationType::kPutRow, operation.deadline_ms, node->newest};
  node->newest.store(version, std::memory_order_release);
  shortcuts_[hash % kShortcutCount].store(node, std::memory_order_release);
  if (operation.deadline_ms != kNoDeadlineMs) {
    uint64_t& min_deadline_ms = min_deadlines_.try_emplace(operation.table, kNoDeadlineMs).first->second;
    min_deadline_ms = std::min(min_deadline_ms, operation.deadline_ms);
    add_deadline(operation.deadline_ms);
  }
}

void Memtable::add_deadline(uint64_t deadline_ms) {
  if (deadline_ms < get_min_deadline_ms()) min_deadline_ms_.store(deadline_ms, std::memory_order_relaxed);
}

void Memtable::prefetch_insertions(std::span<const LogRecord> records) const {
  struct Search {
    TableId table;
    std::string_view key;
    const TableEntry* entry;  // Its memory has been requested, like that of the nodes.
    const Node* before = nullptr;
    const Node* after = nullptr;
    size_t level = kMaxHeight;

    // Returns false at the end of the search.
    bool advance() { return before == nullptr ? advance_in_bucket() : advance_in_list(); }

    bool advance_in_bucket() {
      if (entry == nullptr) return false;
      if (entry->table == table) {
        before = entry->head;
        prefetch_bytes(before, sizeof(Node) + kMaxHeight * sizeof(Node::Link));
      } else {
        entry = entry->next;
        __builtin_prefetch(entry);
      }
      return true;
    }

    bool advance_in_list() {
      if (after != nullptr && after->get_key() < key) {
        before = std::exchange(after, nullptr);
        ++level;
      }
      while (level-- > 0) {
        const Node* next = before->get_next(level);
        if (next == nullptr || next == after) continue;
        after = next;
        prefetch_bytes(next, sizeof(Node) + (level + 1) * sizeof(Node::Link) + key.size());
        return true;
      }
      return false;
    }
  };
  boost::container::small_vector<Search, kMaxBatchSize> searches;
  const Buckets buckets = *buckets_;
  for (const LogRecord& record : records) {
    if (record.empty() || record.front().changes_schema()) continue;
    const Operation& operation = record.front();
    const uint64_t hash = hash_table_key(operation.table, compute_hash(operation.key));
    __builtin_prefetch(&filter_[get_filter_word_index(hash, kFilterWordCount)]);
    __builtin_prefetch(&shortcuts_[hash % kShortcutCount]);
    const TableEntry* entry = buckets[hash_table(operation.table) & (buckets.size() - 1)];
    __builtin_prefetch(entry);
    searches.push_back({operation.table, operation.key, entry});
  }
  while (!searches.empty()) {
    size_t active_count = 0;
    for (Search& search : searches) {
      if (search.advance()) searches[active_count++] = search;
    }
    searches.erase(searches.begin() + static_cast<ptrdiff_t>(active_count), searches.end());
  }
}

// A new node has no version, so readers skip it.
Memtable::Node* Memtable::find_or_create_node(TableId table, std::string_view key) {
  std::array<const Node*, kMaxHeight>& path = insertion_path_;
  const bool follows_path = path[0] != nullptr && path[0]->table == table && path[0]->get_key() < key;
  Node* node = follows_path ? path[0]->get_next() : nullptr;
  if (!follows_path || (node != nullptr && node->get_key() < key))
    node = find_or_create_head(table)->find_gap(key, path).after;
  if (node != nullptr && node->get_key() == key) return node;
  size_t height = 1;
  while (height < kMaxHeight && height_random_() % kBranchingFactor == 0) ++height;
  Node* next = node;
  node = create_node(table, key, height);
  ++row_count_;
  node->created_before = std::exchange(last_created_node_, node);
  node->previous.store(path[0], std::memory_order_relaxed);
  for (size_t level = 0; level < height; ++level) {
    node->get_links()[level].store(path[level]->get_next(level), std::memory_order_relaxed);
    path[level]->get_links()[level].store(node, std::memory_order_release);
    path[level] = node;
  }
  if (next != nullptr) next->previous.store(node, std::memory_order_release);
  return node;
}

Memtable::Node* Memtable::find_shortcut(uint64_t hash, TableId table, std::string_view key) const {
  Node* node = shortcuts_[hash % kShortcutCount].load(std::memory_order_acquire);
  return node != nullptr && node->table == table && node->get_key() == key ? node : nullptr;
}

void Memtable::add_schema_change(const Operation& operation, uint64_t schema_epoch) {
  newest_schema_change_ =
      new (allocate_bytes(sizeof(SchemaChange))) SchemaChange{operation, schema_epoch, newest_schema_change_};
  if (operation.type == OperationType::kAttachTable)
    add_deadline(decode_valid_value<Tree>(operation.value).root.min_deadline_ms);
}

void Memtable::prefetch_filter(TableId table, const HashedKey& key) const {
  __builtin_prefetch(&filter_[get_filter_word_index(hash_table_key(table, key.hash), kFilterWordCount)]);
}

std::optional<Row> Memtable::find_row(TableId table, const HashedKey& key, Position position) const {
  const uint64_t hash = hash_table_key(table, key.hash);
  const uint64_t word = filter_[get_filter_word_index(hash, kFilterWordCount)].load(std::memory_order_relaxed);
  if ((get_filter_mask(hash) & ~word) != 0) return std::nullopt;
  if (const Node* node = find_shortcut(hash, table, key.bytes)) return node->find_version(position);
  const Node* head = find_head(table);
  const Node* node = head != nullptr ? head->find_gap(key.bytes).after : nullptr;
  if (node == nullptr || node->get_key() != key.bytes) return std::nullopt;
  return node->find_version(position);
}

std::vector<Row> Memtable::collect_rows(TableId table) const {
  std::vector<Row> rows;
  for (Cursor cursor(*this, table, UINT64_MAX, {}, Direction::kForward); cursor.get_state() == RowCursor::State::kAtRow;
       cursor.advance()) {
    rows.push_back(cursor.get_row());
  }
  return rows;
}

TableId Memtable::UnorderedCursor::get_table() const { return node_->table; }

Row Memtable::UnorderedCursor::get_row() const { return node_->newest.load()->get_row(node_->get_key()); }

void Memtable::UnorderedCursor::advance() { node_ = node_->created_before; }

void* Memtable::allocate_bytes(size_t byte_count) {
  byte_count_.store(get_byte_count() + byte_count, std::memory_order_relaxed);
  return arena_.allocate(byte_count, alignof(void*));
}

Memtable::Node* Memtable::create_node(TableId table, std::string_view key, size_t height) {
  auto* node = new (allocate_bytes(sizeof(Node) + height * sizeof(Node::Link) + key.size()))
      Node{.table = table, .key_length = static_cast<uint32_t>(key.size()), .height = static_cast<uint32_t>(height)};
  std::uninitialized_value_construct_n(node->get_links(), height);
  key.copy(reinterpret_cast<char*>(node->get_links() + height), key.size());
  return node;
}

Memtable::Node* Memtable::find_head(TableId table) const {
  const Buckets buckets = *buckets_;
  for (const TableEntry* entry = buckets[hash_table(table) & (buckets.size() - 1)]; entry != nullptr;
       entry = entry->next) {
    if (entry->table == table) return entry->head;
  }
  return nullptr;
}

Memtable::Node* Memtable::find_or_create_head(TableId table) {
  if (Node* head = find_head(table)) return head;
  if (written_tables_.size() == kMaxTablesPerBucket * buckets_.load()->size()) grow_buckets();
  Node* head = create_node(table, {}, kMaxHeight);
  insert_head(*buckets_, head);
  written_tables_.push_back(table);
  return head;
}

void Memtable::insert_head(Buckets buckets, Node* head) {
  std::atomic<const TableEntry*>& bucket = buckets[hash_table(head->table) & (buckets.size() - 1)];
  bucket = new (allocate_bytes(sizeof(TableEntry))) TableEntry{head->table, head, bucket};
}

void Memtable::grow_buckets() {
  const size_t bucket_count = kBucketGrowthFactor * buckets_.load()->size();
  auto* array = static_cast<Buckets::pointer>(allocate_bytes(bucket_count * sizeof(Buckets::value_type)));
  std::uninitialized_value_construct_n(array, bucket_count);
  const auto* grown = new (allocate_bytes(sizeof(Buckets))) Buckets(array, bucket_count);
  for (const TableId table : written_tables_) insert_head(*grown, find_head(table));
  buckets_ = grown;
}

Memtable::Cursor::Cursor(const Memtable& memtable, TableId table, Position position, const KeyRange& range,
                         Direction direction)
    : head_(memtable.find_head(table)), position_(position), direction_(direction) {
  if (head_ == nullptr) return;
  move_to_node(direction == Direction::kForward ? head_->find_gap(range.lower).after
                                                : head_->find_gap(range.upper).before);
}

void Memtable::Cursor::advance() {
  move_to_node(direction_ == Direction::kForward ? node_->get_next() : node_->previous.load(std::memory_order_acquire));
}

bool Memtable::Cursor::load_older_version() {
  const std::optional<Row> row = node_->find_version(position_);
  if (!row) return false;
  state_ = State::kAtRow;
  row_ = *row;
  return true;
}

void Memtable::Cursor::move_to_node(const Node* node) {
  node_ = node;
  if (node == nullptr || node == head_) {
    state_ = State::kAtEnd;
  } else if (const Version* newest = node->newest; newest != nullptr && newest->position <= position_) {
    state_ = State::kAtRow;
    row_ = newest->get_row(node->get_key());
  } else {
    state_ = State::kAtNewerRow;
    row_ = {node->get_key()};
  }
}

}  // namespace fstore
