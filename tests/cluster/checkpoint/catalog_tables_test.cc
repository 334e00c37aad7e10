#include "cluster/checkpoint/catalog_tables.h"

#include <gtest/gtest.h>

namespace fstore {
namespace {

TableDescriptor make_descriptor(uint64_t row_count) { return {{.row_count = row_count}}; }

TEST(CatalogTablesTest, SharesNamesAtOnceAndHandlesAfterAdoption) {
  Snapshot snapshot;
  snapshot.names.add_table("a", 1);
  CatalogTables tables;
  tables.apply_manifest({.checkpoint = {1}, .tables = {{1, "a", make_descriptor(5)}}}, snapshot);
  EXPECT_TRUE(tables.find_entry(1).value().descriptor == make_descriptor(5));

  snapshot.checkpoint.id = 1;
  snapshot.handles.insert_or_assign(1, new TableHandle(make_descriptor(5)));
  const TableHandle& handle = *snapshot.handles.find(1);
  EXPECT_FALSE(handle.is_shared());
  tables.share_handles(snapshot);
  EXPECT_TRUE(handle.is_shared());

  const TableName& name = *snapshot.names.find_name("a");
  snapshot.names = {};
  EXPECT_FALSE(name.is_shared());
  EXPECT_EQ(name.get_name(), "a");  // A use after free unless `tables` holds this very object.
}

TEST(CatalogTablesTest, IgnoresLaterChangesInTheSnapshot) {
  Snapshot snapshot;
  snapshot.checkpoint.id = 2;
  snapshot.names.add_table("a", 7);
  snapshot.handles.insert_or_assign(1, new TableHandle(make_descriptor(6)));
  CatalogTables tables;
  tables.apply_manifest({.checkpoint = {1}, .tables = {{1, "a", make_descriptor(5)}, {2, "b"}}}, snapshot);
  tables.share_handles(snapshot);

  const CatalogTables copy = tables;
  tables.apply_manifest({.checkpoint = {2}, .tables = {{1, "renamed"}}, .dropped_tables = {2}}, snapshot);
  EXPECT_EQ(tables.find_entry(1).value().name, "renamed");
  EXPECT_TRUE(tables.find_entry(1).value().descriptor.is_empty());
  EXPECT_FALSE(tables.find_entry(2));

  const std::vector<CatalogEntry> entries = copy.list_entries(0, 10);
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].id, 1);
  EXPECT_EQ(entries[0].name, "a");
  EXPECT_TRUE(entries[0].descriptor == make_descriptor(5));
}

}  // namespace
}  // namespace fstore
