#include "simulation/transfer_client.h"

#include "runtime/base/coverage.h"
#include "simulation/restore_check.h"
#include "support/test_import.h"

namespace fstore::simulation {
namespace {

constexpr Duration kReplyTimeout = 500ms;
constexpr int kMaxAttemptCount = 8;
constexpr double kKillProbability = 0.05;

Request make_lease_request(bool is_export, std::string_view action, LeaseId lease) {
  const Mutation mutation = make_lease_mutation(is_export, action, lease);
  CommandLine command{fmt::format("{}.{}", mutation.value, action == "END" && !is_export ? "ABORT" : action)};
  if (lease != 0) command.push_back(mutation.table);
  return {Request::Type::kWrite, {std::move(command)}, {mutation}};
}

class TransferClient {
 public:
  TransferClient(Cluster& cluster, Workload& workload, RequestGenerator& generator, StoreAuditor& store, uint64_t seed)
      : cluster_(cluster), workload_(workload), generator_(generator), store_(store), random_(seed) {}

  Task<> run() {
    while (true) {
      lease_duration_ = random_.draw_duration(200ms, 3s);
      const bool is_export = random_.draw_chance(0.25);
      if (const LeaseId lease = co_await begin_lease(is_export); lease != 0) {
        co_await (is_export ? run_export(lease) : run_import(lease));
      }
      co_await sleep_for(random_.draw_duration(5ms, 300ms));
    }
  }

  Task<> run_restores() {
    while (true) {
      co_await sleep_for(random_.draw_duration(50ms, 1s));
      lease_duration_ = random_.draw_duration(500ms, 3s);
      const LeaseId lease = co_await begin_lease(true);
      if (lease == 0) continue;
      const TableRows tables =
          co_await check_past_tables(cluster_.get_bucket(), store_, lease, lease_position_, random_.draw_seed());
      co_await send_until_answered(make_lease_request(true, "END", lease));
      if (tables.empty() || random_.draw_chance(0.8)) continue;
      if (const LeaseId import = co_await begin_lease(false); import != 0) co_await run_import(import, tables);
    }
  }

 private:
  // Returns 0 if no primary answers.
  Task<LeaseId> begin_lease(bool is_export) {
    Request begin = make_lease_request(is_export, "BEGIN", 0);
    CommandLine& command = begin.write_commands.front();
    command.insert(command.end(), {"LEASE", std::to_string(to_milliseconds(lease_duration_))});
    const Response* response = co_await send_until_answered(std::move(begin));
    if (response == nullptr) co_return 0;
    lease_position_ = response->get_position().value_or(0);
    co_return static_cast<LeaseId>(response->value.elements.at(1).integer);
  }

  // Without `tables`, it imports random ones.
  Task<> run_import(LeaseId lease, TableRows tables = {}) {
    const Term first_term = store_.get_root().term;
    // The pages are built here first, so that their upload can be late or fail.
    PageEnvironment pages;
    TestImport import(pages.bucket, lease, pages.fetcher, random_.draw_scaled(200, 2 * kKiB),
                      /*compresses_pages=*/true);
    const Request commit = build_tables(import, std::move(tables));
    const std::vector<std::string> keys = pages.bucket.get_keys();
    for (const std::string& key : keys) {
      if (!co_await wait_and_renew(make_lease_request(false, "RENEW", lease))) co_return;
      if (!cluster_.get_bucket().put_object({key, pages.bucket.get_object({key})->body})) co_return;
    }
    if (!co_await wait_and_renew(make_lease_request(false, "RENEW", lease))) co_return;
    if (random_.draw_chance(0.85)) {
      const Response* response = co_await send_until_answered(commit);
      if (response == nullptr) co_return;
      if (response->get_error_code().empty() && store_.get_root().term > first_term) {
        record_rare_branch("import committed in a later term");
      }
      if (response->value.text.ends_with("is not open")) record_rare_branch("import refused after its expiry");
    }
    if (random_.draw_chance(0.2)) co_await send_until_answered(commit);
    if (random_.draw_chance(0.5)) co_await send_until_answered(make_lease_request(false, "END", lease));
  }

  // Returns the commit. One more table may get a pack that the commit does not list.
  Request build_tables(TestImport& import, TableRows tables) {
    const bool replaces = random_.draw_chance(0.7);
    Request commit = make_lease_request(false, "COMMIT", import.get_id());
    std::set<std::string> names;
    for (size_t count = tables.empty() ? random_.draw_integer(1, 3) : 0; count > 0; --count)
      names.insert(generator_.draw_table(replaces));
    for (const std::string& name : names) {
      RowModel& rows = tables[name];
      for (size_t count = random_.draw_scaled(1, 60) - 1; count > 0; --count) {
        const std::string key = generator_.draw_key();
        rows[key] = generator_.draw_value();
      }
    }
    for (auto& [name, rows] : tables) {
      const TableId table = import.write_table(name, rows).id;
      store_.get_model().declare_imported_rows(table, std::move(rows));
      commit.transaction.emplace_back(replaces ? Mutation::Type::kReplaceTable : Mutation::Type::kAttachTable, name,
                                      std::to_string(table));
    }
    commit.write_commands.front().push_back(encode_object(import.get_contents()));
    if (replaces) commit.write_commands.front().emplace_back("REPLACE");
    if (random_.draw_chance(0.2)) import.write_table("unlisted", {{"key", "value"}});
    return commit;
  }

  // It reads nothing: the store auditor checks that its packs remain.
  Task<> run_export(LeaseId lease) {
    for (size_t count = random_.draw_integer(1, 12); count > 0; --count) {
      Request renewal = make_lease_request(true, "RENEW", lease);
      if (const std::set<PackId>* packs = store_.find_exported_packs(lease)) {
        const auto end = packs->lower_bound(kFirstImportPack);
        CommandLine& command = renewal.write_commands.front();
        command.insert(command.end(), {"MAXPACK", std::to_string(end == packs->begin() ? 0 : *std::prev(end))});
      }
      if (!co_await wait_and_renew(std::move(renewal))) co_return;
    }
    co_await send_until_answered(make_lease_request(true, "END", lease));
  }

  // Returns false if the client is killed. It ignores a refusal, as if it had not noticed the expiry yet.
  Task<bool> wait_and_renew(Request renewal) {
    co_await sleep_for(random_.draw_duration(lease_duration_ / 50, lease_duration_));
    if (random_.draw_chance(kKillProbability)) co_return false;
    if (random_.draw_chance(0.6)) co_await send_until_answered(std::move(renewal));
    co_return true;
  }

  // Returns the first reply that has a position, or null.
  Task<const Response*> send_until_answered(Request request) {
    if (const Mutation& change = request.transaction.front(); change.key == "END")
      store_.observe_end_request(std::stoul(change.table));
    for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      Exchange& exchange = workload_.open_connection(workload_.choose_node(true)).send_request(request);
      co_await exchange.future.wait_until_ready(get_current_time() + kReplyTimeout);
      const Response* response = exchange.poll_response();
      if (response != nullptr && response->get_position()) co_return response;
      co_await sleep_for(random_.draw_duration(10ms, kReplyTimeout));
    }
    co_return nullptr;
  }

  Cluster& cluster_;
  Workload& workload_;
  RequestGenerator& generator_;
  StoreAuditor& store_;
  Random random_;
  Duration lease_duration_{};
  Position lease_position_ = 0;
};

}  // namespace

Task<> run_transfers(Cluster& cluster, Workload& workload, RequestGenerator& generator, StoreAuditor& store,
                     uint64_t seed) {
  TransferClient client(cluster, workload, generator, store, seed);
  co_await client.run();
}

Task<> run_restores(Cluster& cluster, Workload& workload, RequestGenerator& generator, StoreAuditor& store,
                    uint64_t seed) {
  TransferClient client(cluster, workload, generator, store, seed);
  co_await client.run_restores();
}

}  // namespace fstore::simulation
