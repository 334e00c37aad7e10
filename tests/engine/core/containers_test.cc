#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "engine/core/memtable.h"
#include "engine/core/persistent_map.h"
#include "support/row_model.h"

namespace fstore {
namespace {

struct Entry : ReferenceCounted {
  Entry(std::string entry_key, std::string entry_value) : key(std::move(entry_key)), value(std::move(entry_value)) {}
  std::string key;
  std::string value;
};

// The keys point into the values, as in TableNames, so a stale separator is a use after free.
TEST(PersistentMapTest, RetainedCopiesMatchOrderedMap) {
  using Version = std::pair<PersistentMap<std::string_view, Entry>, RowModel>;
  std::mt19937_64 random(1);
  std::vector<Version> versions;
  Version current;
  auto& [map, model] = current;
  for (int step = 0; step < 20000 || !model.empty(); ++step) {
    std::string key = std::to_string(random() % 5000);
    if (step < 20000 && random() % 4 != 0) {
      const boost::intrusive_ptr<const Entry> entry(new Entry(key, std::to_string(step)));
      map.insert_or_assign(entry->key, entry);
      model[key] = entry->value;
    } else {
      if (step >= 20000) key = (model.lower_bound(key) != model.end() ? model.lower_bound(key) : model.begin())->first;
      map.erase(key);
      model.erase(key);
    }
    ASSERT_EQ(map.find(key) != nullptr, model.contains(key));
    if (random() % 500 == 0) versions.push_back(current);
  }
  versions.push_back(current);
  for (const auto& [copy, expected] : versions) {
    ASSERT_EQ(copy.size(), expected.size());
    for (const auto& [key, value] : expected) ASSERT_EQ(copy.find(key)->value, value);
    const ScanRequest request{{std::to_string(random() % 5000)}};
    RowList rows;
    copy.visit_from(request.range.lower, [&](std::string_view key, const Entry& entry) {
      rows.emplace_back(key, entry.value);
      return true;
    });
    ASSERT_EQ(rows, scan_model(expected, request));
  }
}

TEST(PersistentMapTest, AscendingInsertionsMixWithErasures) {
  PersistentMap<uint64_t, Entry> map;
  std::set<uint64_t> model;
  std::mt19937_64 random(1);
  for (uint64_t key = 0; key < 30000; ++key) {
    map.insert_or_assign(key, new Entry("", std::to_string(key)));
    model.insert(key);
    if (random() % 3 != 0) continue;
    const uint64_t erased_key = key - random() % std::min<uint64_t>(key + 1, 3);
    map.erase(erased_key);
    model.erase(erased_key);
  }
  ASSERT_EQ(map.size(), model.size());
  for (uint64_t key = 0; key < 30000; ++key) {
    const Entry* entry = map.find(key);
    ASSERT_EQ(entry != nullptr ? entry->value : "", model.contains(key) ? std::to_string(key) : "");
  }
}

RowList scan_memtable(const Memtable& memtable, Position position, Direction direction) {
  RowList rows;
  for (Memtable::Cursor cursor(memtable, 1, position, {}, direction); cursor.get_state() != RowCursor::State::kAtEnd;
       cursor.advance()) {
    if (cursor.get_state() == RowCursor::State::kAtNewerRow && !cursor.load_older_version()) continue;
    rows.emplace_back(cursor.get_row().key, cursor.get_row().value);
  }
  return rows;
}

TEST(MemtableTest, ConcurrentReadersSeeExactlyTheirPosition) {
  std::mt19937_64 random(1);
  RowList writes(4000);
  for (auto& write : writes) write = {generate_key(random, 6), std::to_string(random())};
  const auto memtable = std::make_unique<Memtable>();
  std::atomic<Position> published = 0;

  const auto check_positions = [&](Direction direction) {
    RowModel model;
    for (Position position = 0; position < writes.size();) {
      for (const Position end = published; position < end; ++position) {
        model[writes[position].first] = writes[position].second;
      }
      ASSERT_EQ(scan_memtable(*memtable, position, direction), scan_model(model, {.direction = direction}));
      for (const auto& [key, value] : model) ASSERT_EQ(memtable->find_row(1, HashedKey(key), position)->value, value);
    }
  };
  const std::jthread forward_reader(check_positions, Direction::kForward);
  const std::jthread reverse_reader(check_positions, Direction::kReverse);
  for (const auto& [key, value] : writes) {
    memtable->add_row({OperationType::kPutRow, 1, key, value}, published + 1);
    memtable->add_row({OperationType::kDeleteRow, 8193, key}, published + 1);  // In the hash bucket of table 1.
    ++published;
    std::this_thread::yield();
  }
}

}  // namespace
}  // namespace fstore
