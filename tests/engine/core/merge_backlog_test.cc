#include <gmock/gmock.h>

#include "engine/core/test_database.h"

namespace fstore {
namespace {

TEST(MergeStepTest, StepIsBuiltAgainIfItsTreesHaveBeenRelocated) {
  TestDatabase database;
  database.create_table("t");
  for (const int row_count : {1000, 1}) {
    for (int index = 0; index < row_count; ++index) database.write_row("t", std::to_string(index), "value");
    database.write_checkpoint();
  }
  Catalog catalog = database.get_catalog();
  CatalogEntry& entry = catalog.tables.begin()->second;
  ASSERT_EQ(entry.descriptor.runs.size(), 1);

  PageEnvironment& pages = database.pages;
  ErrorReporter errors;
  RootTracker roots(pages.store, errors);
  const CheckpointContext context{pages.store, errors, roots, pages.fetcher, database.follower};
  const CheckpointOptions options{.layout = {.page_bytes = 128}};
  BackgroundReader reader(pages.fetcher, pages.store);
  PackWriter packs(pages.store, errors, make_pack_id(3, 0), 16 * kKiB, 1'000'000);
  MergeBacklog backlog(context, options, reader, packs);
  const auto wait_for_step = [&] {
    return pages.scheduler.run_until([&] { return !backlog.list_staged_tables().empty(); }, 1min);
  };
  pages.executor.post([&] {
    backlog.start();
    backlog.set_forced_run_count(entry.id, 1);
    backlog.apply_manifest({.tables = {entry}});
  });
  ASSERT_TRUE(wait_for_step());

  // A relocation has replaced the root since the step was built.
  ++entry.descriptor.base.root.page.key.id;
  entry.descriptor.base.root.page.pack = make_pack_id(2, 0);
  CheckpointBuilder builder(context, options.layout, catalog, packs, {}, {}, {.backlog = &backlog});
  const Manifest manifest = pages.scheduler.run_task(pages.executor, builder.build_checkpoint()).manifest;
  ASSERT_THAT(manifest.tables, testing::IsEmpty());
  ASSERT_THAT(backlog.list_staged_tables(), testing::IsEmpty());

  pages.executor.post([&] { backlog.apply_manifest(manifest); });
  EXPECT_TRUE(wait_for_step());
}

}  // namespace
}  // namespace fstore
