#include "simulation/backup_client.h"

#include "admin/purge/deletion_waiter.h"
#include "runtime/base/coverage.h"
#include "simulation/backup_tools.h"
#include "storage/format/pack.h"
#include "storage/format/page_compression.h"

namespace fstore::simulation {
namespace {

// Calls `visit` with the table and each row of every leaf in the packs, referenced or not.
void visit_stored_rows(const MemoryBucket& bucket, const Catalog& catalog, auto visit) {
  std::string buffer;
  for (const auto& [pack, usage] : catalog.packs) {
    const SharedBytes body = bucket.get_object({get_pack_key(pack)})->body;
    const std::string_view bytes = *body;
    const PackDirectory directory = decode_object<PackDirectory>(bytes.substr(usage.total_bytes)).value();
    uint32_t offset = 0;
    for (const PackEntry& entry : directory.entries) {
      const PageView page(
          open_page(bytes.substr(offset, entry.length), entry.get_reference(pack, offset), buffer)->data());
      offset += entry.length;
      for (size_t index = 0; page.is_leaf() && index < page.get_entry_count(); ++index)
        visit(entry.table, page.get_row(index));
    }
  }
}

}  // namespace

BackupClient::BackupClient(Cluster& cluster, StoreAuditor& store, Verdict& verdict, uint64_t seed)
    : cluster_(cluster),
      store_(store),
      verdict_(verdict),
      random_(seed),
      source_(cluster.get_bucket()),
      copy_bucket_(cluster.get_executor()),
      destination_(copy_bucket_) {
  source_.set_request_hook([this](const StoreRequest& /*request*/, RequestBehavior& behavior) {
    behavior.request_latency = random_.draw_duration(100us, 20ms);
    if (random_.draw_chance(0.01)) behavior.fault = StoreFault::kFailRequest;
  });
  destination_.set_request_hook([this](const StoreRequest& /*request*/, RequestBehavior& behavior) {
    using enum StoreFault;
    behavior.request_latency = random_.draw_duration(100us, 20ms);
    behavior.effect_delay = random_.draw_duration(1ms, 2s);
    if (random_.draw_chance(0.05)) behavior.fault = random_.draw_value({kFailRequest, kFailResponse, kFailAndDelay});
  });
  copy_bucket_.set_observer(
      [this](const std::string& key, const SharedBytes& previous, const SharedBytes& /*current*/) {
        if (key == kRootKey || previous) audit_copy();
      });
}

void BackupClient::start() {
  tasks_.spawn(run_purges());
  tasks_.spawn(run_copies());
}

Task<> BackupClient::run_purges() {
  while (true) {
    co_await sleep_for(random_.draw_duration(100ms, 1s));
    TaskGroup process;
    Future<Status> purge = process.spawn(run_purge(/*awaits_deletions=*/false));
    co_await purge.wait_until_ready(get_current_time() + random_.draw_duration(200ms, 20s));
  }
}

Task<Status> BackupClient::run_purge(bool awaits_deletions) {
  const purge::RewriteOptions options{
      .table_prefix = random_.draw_value<std::optional<std::string>>({"", "t1", std::nullopt}),
      .bytes_per_second = random_.draw_scaled(16 * kKiB, kMiB),
      .timeout = 2min,
      .poll_interval = random_.draw_duration(10ms, 200ms)};
  // Any node that considers itself the primary may get the request.
  const auto call_primary = [this](PurgeRequest request) {
    std::vector<SimulatedNode*> primaries;
    for (SimulatedNode& node : cluster_.get_nodes()) {
      if (node.is_primary()) primaries.push_back(&node);
    }
    return send_purge_request(primaries.empty() ? nullptr : random_.draw_element(primaries), std::move(request));
  };
  const Term first_term = store_.get_root().term;
  // A node applies every write before it acknowledges it.
  Position position = store_.get_stored_positions().get_highest_position();
  for (const SimulatedNode& node : cluster_.get_nodes()) {
    if (node.is_serving()) position = std::max(position, node.get_node().get_engine().get_snapshot()->point.position);
  }
  const auto read_position = [this] { return read_latest_position(random_.draw_element(cluster_.get_nodes())); };
  const Result<purge::RewriteSummary> summary =
      co_await purge::rewrite_database(source_, call_primary, options, read_position);
  FSTORE_CO_RETURN_IF_ERROR(summary);
  if (summary->first_checkpoint.point.position < position) {
    verdict_.report_violation("purge", "it ends before position {}", position);
  }
  check_erasure(position, summary->first_checkpoint.point.position, options.table_prefix);
  if (store_.get_root().term > first_term) record_rare_branch("purge finished in a later term");
  if (!awaits_deletions) co_return Status();
  const Result<purge::Remainder> remainder = co_await purge::wait_for_deletions(source_, *summary, options);
  FSTORE_CO_RETURN_IF_ERROR(remainder);
  if (remainder->keys.empty()) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "{} remains after a purge", remainder->keys.front());
}

void BackupClient::check_erasure(Position start_position, Position position, const std::optional<std::string>& prefix) {
  const DatabaseModel& model = store_.get_model();
  std::set<TableId> unselected_tables;
  for (const auto& [name, table] : model.list_tables(position)) {
    if (!prefix || !name.starts_with(*prefix)) unselected_tables.insert(table);
  }
  std::map<TableId, Position> last_positions;  // At which each table exists.
  std::vector<Position> positions = model.list_positions_after(position);
  positions.insert(positions.begin(), position);
  for (const Position later : positions) {
    for (const auto& [name, table] : model.list_tables(later)) last_positions[table] = later;
  }
  CheckpointAuditor auditor(cluster_.get_bucket(), model);
  if (!auditor.audit_root(store_.get_root())) return;  // The store's auditor has reported it.
  visit_stored_rows(cluster_.get_bucket(), auditor.get_catalog(), [&](TableId table, const Row& row) {
    if (unselected_tables.contains(table)) return;
    if (row.is_deleted && model.is_table_written(table, position, model.get_position())) return;
    for (const Position later : positions) {
      if (row.is_deleted || later > last_positions[table]) break;
      // NOLINTNEXTLINE(readability-suspicious-call-argument): the time is that of the start, as intended.
      const DatabaseModel::StoredRow* stored = model.find_row(table, row.key, later, start_position);
      if (stored != nullptr && stored->value == row.value) return;
    }
    verdict_.report_violation("purge", "a pack has row {} = '{}' of table {} after a purge at position {}", row.key,
                              row.value, table, position);
  });
}

Task<> BackupClient::run_copies() {
  while (true) {
    co_await sleep_for(random_.draw_duration(100ms, 2s));
    TaskGroup process;
    Future<Result<copy::PackCopySummary>> copy =
        process.spawn(copy_checkpoint(source_, destination_, random_.draw_seed()));
    co_await copy.wait_until_ready(get_current_time() + random_.draw_duration(20ms, 2s));
    if (!copy.is_ready()) {
      record_rare_branch("copy killed");
    } else if (const auto summary = copy.take_value(); summary && summary->kept_count > 0) {
      record_rare_branch("copy kept packs of an earlier run");
    }
  }
}

void BackupClient::audit_copy() {
  const Result<StoredObject> object = copy_bucket_.get_object({std::string(kRootKey)});
  // A placeholder may only precede the first root.
  if (!object || (!has_copy_root_ && decode_object<CopyClaim>(*object->body))) return;
  has_copy_root_ = true;
  const auto keys =
      CheckpointAuditor(copy_bucket_, store_.get_model()).audit_root(decode_object<Root>(*object->body).value());
  if (!keys) verdict_.report_violation("copy", "{}", keys.error().message);
}

}  // namespace fstore::simulation
