// One table in a bucket, changed by the production code without a cluster.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "engine/table/merge_step.h"
#include "engine/table/table_relocation.h"
#include "engine/table/table_update.h"
#include "storage/format/page_compression.h"
#include "support/row_model.h"

namespace fstore {

using Locations = std::map<std::pair<PackId, uint32_t>, PageReference>;

// Stores pages in the bucket, and tracks those that were written and not released.
struct AccountingSink final : RelocationSink {
  explicit AccountingSink(MemoryBucket& target) : bucket(target) {}

  PageReference write_page(std::string_view bytes, PageLifetime /*lifetime*/) override {
    std::string buffer;
    return append_page({next_page_id++, compute_hash(bytes)},
                       compresses_pages ? encode_page(bytes, buffer) : StoredPage{bytes});
  }
  void release_page(const PageReference& reference) override {
    EXPECT_EQ(live_pages.erase({reference.pack, reference.offset}), 1);
  }
  PageReference move_page(const PageReference& reference, PageLifetime /*lifetime*/) override {
    if (reference.pack != emptied_pack) return reference;
    release_page(reference);
    const GetRequest request{get_pack_key(reference.pack), ByteRange{reference.offset, reference.length}};
    return append_page(reference.key, {*bucket.get_object(request)->body, reference.saved_bytes});
  }
  PageReference append_page(const PageKey& key, const StoredPage& page) {
    const PageReference reference{key, pack, static_cast<uint32_t>(body.size()),
                                  static_cast<uint32_t>(page.bytes.size()), page.saved_bytes};
    body += page.bytes;
    pack_pages[pack].push_back(reference);
    return live_pages[{pack, reference.offset}] = reference;
  }
  void finish_pack() { EXPECT_TRUE(bucket.put_object({get_pack_key(pack++), share_bytes(std::exchange(body, {}))})); }

  MemoryBucket& bucket;
  std::optional<PackId> emptied_pack;
  bool compresses_pages = false;
  PackId pack = 1;
  uint64_t next_page_id = 1;
  std::string body;
  Locations live_pages;
  std::map<PackId, std::vector<PageReference>> pack_pages;
};

using Changes = std::map<std::string, std::optional<std::string>>;

inline std::vector<Row> list_rows(const Changes& changes) {
  std::vector<Row> rows;
  for (const auto& [key, value] : changes) rows.push_back({key, value ? *value : std::string_view(), !value});
  return rows;
}

// A table with its own cache and bucket.
struct StoredTable {
  StoredTable(const TableLayout& table_layout, size_t cache_bytes) : layout(table_layout), pages(cache_bytes) {}

  void apply_changes(const Changes& changes) {
    PageLoader loader(pages.fetcher, PageLoader::Mode::kBackground);
    TableUpdate update(descriptor, list_rows(changes), layout, loader, scope, reserved_run_count);
    pages.repeat_with_fetches(loader, [&] { return update.load_inputs(); });
    descriptor = update.write_pages(sink);
    sink.finish_pack();
  }

  // Adds a run with the shape of stored formats 1 to 4, in which only an interior root has a filter. A single leaf is
  // the root even if it is large, as in format 1.
  void add_old_format_run(const Changes& changes) {
    const std::vector<Row> rows = list_rows(changes);
    Tree run{.row_count = rows.size()};
    std::string buffer;
    std::vector<ChildEntry> children;
    const auto write_buffer = [&](std::string_view first_key) {
      run.byte_count += buffer.size();
      children.push_back({std::string(first_key), sink.write_page(buffer, PageLifetime::kShort)});
    };
    for (size_t begin = 0, end = 0; begin < rows.size(); begin = end) {
      size_t byte_count = get_stored_size(rows[end++]);
      while (end < rows.size() && (byte_count += get_stored_size(rows[end])) <= layout.page_bytes) ++end;
      build_leaf_page(std::span(rows).subspan(begin, end - begin), buffer);
      write_buffer(rows[begin].key);
    }
    uint8_t level = 0;
    while (children.size() > 1) {
      const std::vector<ChildEntry> level_entries = std::exchange(children, {});
      const std::span<const Row> filter_rows = level_entries.size() <= kMinChildCount ? rows : std::span<const Row>();
      ++level;
      for (std::span rest = level_entries; !rest.empty();) {
        const size_t child_count = std::min(rest.size(), kMinChildCount);
        build_interior_page(level, rest.first(child_count), filter_rows, buffer);
        write_buffer(rest.front().first_key);
        rest = rest.subspan(child_count);
      }
    }
    run.root = {children.front().page, level};
    descriptor.runs.insert(descriptor.runs.begin(), run);
    sink.finish_pack();
  }

  // Merges `source_runs`. Calls `interleave` between loading and writing the step. Returns the bytes that it fetched.
  size_t apply_merge_step(size_t max_bytes, absl::FunctionRef<void()> interleave = [] {}) {
    PageLoader loader(pages.fetcher, PageLoader::Mode::kBackground);
    MergeStep step(progress, max_bytes, layout, loader);
    size_t fetched_bytes = 0;
    const auto load_inputs = [&] {
      const bool is_complete = step.load_inputs(MergeTrees::select_trees(descriptor, source_runs));
      fetched_bytes += loader.get_missing_bytes();
      return is_complete;
    };
    pages.repeat_with_fetches(loader, load_inputs);
    interleave();
    pages.repeat_with_fetches(loader, load_inputs);
    MergeTrees trees = MergeTrees::select_trees(descriptor, source_runs);
    step.write_pages(trees, sink);
    trees.replace_trees(descriptor, source_runs);
    sink.finish_pack();
    progress = step.get_progress();
    return fetched_bytes;
  }

  // Moves the live pages out of `pack`, and deletes it.
  void evacuate_pack(PackId pack) {
    sink.emptied_pack = pack;
    const auto fetched =
        pages.scheduler.wait_for_future(pages.fetcher.fetch_pages(sink.pack_pages[pack], Priority::kBackground));
    PageLoader loader(pages.fetcher, PageLoader::Mode::kBackground);
    RelocatedPages relocated;
    for (size_t index = 0; index < fetched.value().size(); ++index) {
      relocated.add_page(sink.pack_pages[pack][index], (*fetched)[index]->get_bytes());
    }
    TableRelocation relocation(descriptor, relocated, pages.fetcher, loader, /*max_range_bytes=*/4 * layout.page_bytes);
    pages.repeat_with_fetches(relocation.get_search_loader(), [&] { return relocation.load_inputs(); });
    descriptor = relocation.write_pages(sink);
    sink.finish_pack();
    sink.pack_pages.erase(pack);
    pages.bucket.delete_object(get_pack_key(pack));
  }

  // Reads the subtree from the bucket, and adds its pages to `reachable` and its sizes to `totals`.
  void walk_subtree(const Subtree& subtree, std::optional<std::string_view> first_key, Locations& reachable,
                    Tree& totals) const {
    const PageReference& reference = subtree.page;
    const auto object =
        pages.bucket.get_object({get_pack_key(reference.pack), ByteRange{reference.offset, reference.length}});
    ASSERT_TRUE(object);
    const Result<PagePointer> decoded = CachedPage::decode(reference, *object->body);
    ASSERT_TRUE(decoded);
    const PageView page = (*decoded)->get_view();
    ASSERT_EQ(page.get_level(), subtree.level);
    if (first_key) ASSERT_EQ(page.get_key(0), *first_key);
    reachable[{reference.pack, reference.offset}] = reference;
    totals.byte_count += reference.get_plain_length();
    if (page.is_leaf()) totals.row_count += page.get_entry_count();
    for (size_t index = 0; !page.is_leaf() && index < page.get_entry_count(); ++index) {
      walk_subtree(get_child_subtree(page, index), page.get_key(index), reachable, totals);
    }
  }

  void check_accounting() const {
    Locations reachable;
    std::vector<Tree> trees = descriptor.runs;
    EXPECT_LE(trees.size(), std::max(layout.max_run_count, scope == TableUpdate::Scope::kRunsOnly ? 2U : 1U));
    if (!descriptor.base.is_empty()) trees.push_back(descriptor.base);
    for (const Tree& tree : trees) {
      Tree totals{tree.root};
      EXPECT_FALSE(tree.root.is_large_leaf());
      walk_subtree(tree.root, std::nullopt, reachable, totals);
      EXPECT_TRUE(totals == tree);
    }
    EXPECT_TRUE(reachable == sink.live_pages);
  }

  void check_reads(const RowModel& model, std::mt19937_64& random) {
    Snapshot snapshot;
    snapshot.handles.insert_or_assign(1, new TableHandle(descriptor));
    for (const ScanRequest& request : {ScanRequest(), generate_scan(random), generate_scan(random)}) {
      ASSERT_TRUE(scan_table(pages, snapshot, 1, request) == scan_model(model, request));
    }
    for (int probe = 0; probe < 20; ++probe) {
      const auto row = model.lower_bound(generate_key(random, 6));
      const std::string key = probe % 2 == 0 && row != model.end() ? row->first : generate_key(random, 4);
      ASSERT_TRUE(read_table(pages, snapshot, 1, key) == read_model(model, key));
    }
  }

  TableLayout layout;
  PageEnvironment pages;
  AccountingSink sink{pages.bucket};
  TableDescriptor descriptor;
  TableUpdate::Scope scope = TableUpdate::Scope::kRunsAndBase;
  RunRange source_runs{0, 1};
  size_t reserved_run_count = 0;
  MergeProgress progress;
};

}  // namespace fstore
