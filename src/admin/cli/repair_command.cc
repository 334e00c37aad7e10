#include "admin/cli/repair_command.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <random>
#include <thread>

#include "admin/cli/client_options.h"
#include "admin/cli/options.h"
#include "admin/purge/stored_deadlines.h"
#include "admin/repair/generation_sealer.h"
#include "admin/repair/segment_rebuilder.h"
#include "admin/repair/surviving_generation.h"
#include "admin/repair/unfinished_overlap.h"
#include "admin/status/cluster_prober.h"
#include "server/connection/socket_transport.h"
#include "storage/format/standby.h"
#include "storage/metadata/stored_nodes.h"
#include "storage/object_store/s3_client.h"

namespace fstore {
namespace {

constexpr int kRepairNeededExitCode = 3;
// A primary that this process cannot reach shows itself by changing the store between two diagnoses.
constexpr Duration kObservationTime = 1s;
constexpr size_t kMaxPrintedPackCount = 10;

struct RepairOptions {
  S3Options store;
  client::ClientOptions client;
  std::vector<std::string> node_addresses;
  Duration timeout = 10s;
  bool applies_plan = false;
  bool accepts_data_loss = false;
};

// The copier refuses a standby whose term or checkpoint its source lacks, so later writes of the source never arrive.
bool needs_accepted_loss(const repair::RepairPlan& plan) {
  return plan.may_lose_data() || is_unclaimed_standby(plan.newest_root);
}

std::string format_plan(const repair::RepairPlan& plan) {
  const repair::RecoverableState& state = plan.state;
  std::string text;
  for (const std::string& problem : plan.problems) text += fmt::format("problem: {}\n", problem);
  if (plan.problems.empty()) {
    text += fmt::format("nothing to repair: nodes can start at position {}\n", state.log.end_position);
    if (plan.newest_root.generation.is_open()) text += "a primary also needs the log nodes, which fstore log shows\n";
  } else {
    text +=
        fmt::format("plan: continue from checkpoint {} and the {} log segments after it, which end at position {}\n",
                    state.catalog.checkpoint.id, state.log.segment_slots.size(), state.log.end_position);
    if (plan.skips_later_checkpoint) {
      text += fmt::format(
          "plan: until the next checkpoint, each node holds those {} bytes of log in memory, and the copier of a "
          "standby can exit; then start it again\n",
          state.log.byte_count);
    }
    if (plan.truncates_log()) {
      text += fmt::format(
          "plan: copy those segments to term {}, and skip the later positions, whose tokens get DIVERGED\n", plan.term);
    }
    text += fmt::format("plan: store that catalog as checkpoint {}, and a root of term {} with its backup; delete {}\n",
                        plan.checkpoint_id, plan.term,
                        plan.interrupted_repairs.empty() ? "nothing" : "only what the unfinished repair has stored");
    if (plan.seals_log_nodes) text += "plan: seal the log nodes, so that the old primary commits nothing more\n";
    if (plan.generation.is_open()) {
      text += fmt::format("plan: the next primary adds the later writes of the log nodes {}\n",
                          fmt::join(plan.generation.members, ", "));
    }
    if (!plan.log_node_error.empty()) {
      text += fmt::format(
          "loss: the last writes and, unless the old primary is down, its further ones, if they commit on these log "
          "nodes: {}\n",
          plan.log_node_error);
    }
    if (plan.ignores_generation) {
      text +=
          "loss: the last writes of a primary that reached its store at another host; if that was this store, pass its "
          "URL as --store\n";
    }
    if (plan.truncates_log()) {
      text += fmt::format("loss: any write after position {}, because {}; later segments hold {} writes\n",
                          state.log.end_position, state.log.damage, state.log.later_record_count);
    }
    if (plan.abandons_packs) text += "loss: the packs of other checkpoints, which may have rows of the missing packs\n";
    if (is_unclaimed_standby(plan.newest_root)) {
      text +=
          "loss: all further writes of the source, because fstore copy --follow refuses a repaired standby; if the "
          "source still exists, restart that command instead\n";
    }
    if (!needs_accepted_loss(plan)) text += "loss: none\n";
  }
  for (size_t index = 0; index < std::min(state.missing_packs.size(), kMaxPrintedPackCount); ++index) {
    text += fmt::format("missing pack {} of {}: '{}'\n", index + 1, state.missing_packs.size(),
                        get_pack_key(state.missing_packs[index]));
  }
  if (!state.missing_packs.empty())
    text += "the rows of missing packs stay unreadable; fstore inspect --verify names their tables\n";
  return plan.newest_root.key_namespace.qualify_keys_in_text(std::move(text));
}

// A diagnosis reads no batch. Only a quorum of the members is certain to have each acknowledged one.
std::string format_expected_rebuilding_loss(const LogNodeInfos& infos, const repair::RepairPlan& plan,
                                            std::string_view location) {
  const Root& root = plan.newest_root;
  const auto member_count = std::ranges::count_if(infos, [&](const auto& entry) {
    const auto& [address, info] = entry;
    return info && info->get_state(root.get_public_id(location), root.generation, address).status !=
                       quorum::GenerationStatus::kUnknown;
  });
  if (std::cmp_greater_equal(member_count, quorum::kQuorumSize))
    return "none in this step if they have the whole segment, which --apply checks first";
  return fmt::format(
      "any write after position {}, unless the only log node that answers with the batches has the whole segment; "
      "start the others if you can",
      plan.state.log.end_position);
}

std::string format_rebuilding_plan(const repair::RepairPlan& plan, std::string_view loss) {
  return plan.newest_root.key_namespace.qualify_keys_in_text(
      fmt::format("problem: {}\nplan: seal the log nodes, rebuild '{}' from the log nodes, and diagnose again\n"
                  "loss: {}; the next diagnosis covers the rest\n",
                  plan.state.log.damage, get_log_key(plan.state.log.end_slot), loss));
}

Task<Status> overwrite_object(ObjectStore& store, std::string key, SharedBytes body) {
  co_return (co_await store.put_object({.key = std::move(key), .body = std::move(body)})).map([](const auto&) {});
}

class RepairCommand {
 public:
  RepairCommand(const RepairOptions& options, TaskRunner& runner, ObjectStore& store)
      : options_(options), runner_(runner), store_(store) {}

  // Returns the exit status.
  Result<int> run() {
    FSTORE_RETURN_IF_ERROR(check_nodes(nullptr));
    Result<repair::RepairPlan> plan = make_plan();
    FSTORE_RETURN_IF_ERROR(plan);
    // A log node seals the generation that is read from it, so a diagnosis relies on what it reports.
    if (!options_.applies_plan && repair::may_rebuild_segment(*plan, store_.get_location())) {
      if (repair::has_batches_of_end_slot(log_node_infos_, *plan, store_.get_location())) {
        const std::string loss = format_expected_rebuilding_loss(log_node_infos_, *plan, store_.get_location());
        fmt::print("{}", format_rebuilding_plan(*plan, loss));
        return report_unapplied_plan(false);
      }
      fmt::print("problem: the log nodes could prevent the loss, but none that answers has the batches\n");
    }
    while (options_.applies_plan && repair::may_rebuild_segment(*plan, store_.get_location())) {
      const Result<std::optional<repair::RebuiltSegment>> next = take_rebuilt_segment(*plan);
      FSTORE_RETURN_IF_ERROR(next);
      const std::optional<repair::RebuiltSegment>& segment = *next;
      if (!segment) break;
      if (segment->has_all_records(plan->state.log)) {
        fmt::print("{}", format_rebuilding_plan(*plan, "none in this step"));
      } else {
        FSTORE_RETURN_IF_ERROR(check_nodes(&*plan, segment->end_position));
        const std::string loss =
            fmt::format("any write of that segment after position {}, where the log nodes end", segment->end_position);
        fmt::print("{}", format_rebuilding_plan(*plan, loss));
        if (!options_.accepts_data_loss) return report_unapplied_plan(true);
      }
      const std::string key = get_log_key(plan->state.log.end_slot);
      FSTORE_RETURN_IF_ERROR(runner_.run_task(overwrite_object(store_, key, segment->bytes)));
      plan = make_plan();
      FSTORE_RETURN_IF_ERROR(plan);
    }
    FSTORE_RETURN_IF_ERROR(check_nodes(&*plan, plan->truncates_log() ? plan->state.log.end_position : UINT64_MAX));
    fmt::print("{}", format_plan(*plan));
    std::ignore = std::fflush(stdout);
    if (plan->problems.empty()) return EXIT_SUCCESS;
    if (!options_.applies_plan || (needs_accepted_loss(*plan) && !options_.accepts_data_loss)) {
      return report_unapplied_plan(needs_accepted_loss(*plan));
    }
    // A primary that then replaces its generation changes the root, which the second diagnosis or the update detects.
    if (plan->seals_log_nodes) FSTORE_RETURN_IF_ERROR(seal_log_nodes(plan->newest_root));
    FSTORE_RETURN_IF_ERROR(check_plan_is_stable(*plan));
    const Result<size_t> undone_purge_count =
        runner_.run_task(purge::mark_undone_purges(store_, plan->state.catalog.checkpoint.id));
    FSTORE_RETURN_IF_ERROR(undone_purge_count);
    std::random_device random;
    const uint64_t random_bits = std::uniform_int_distribution<uint64_t>()(random);
    FSTORE_RETURN_IF_ERROR(runner_.run_task(repair::apply_repair(store_, std::move(*plan), random_bits)));
    fmt::print("repaired; start the nodes\n");
    if (*undone_purge_count > 0) {
      fmt::print("not erased: the packs of that checkpoint hold the rows of {} later purges; then repeat them\n",
                 *undone_purge_count);
    }
    return EXIT_SUCCESS;
  }

 private:
  [[nodiscard]] int report_unapplied_plan(bool may_lose_data) const {
    fmt::print("{}; to carry out this plan, pass --apply{}\n",
               may_have_sealed_ ? "the root was not changed, but log nodes may be sealed" : "nothing was changed",
               may_lose_data ? " --accept-data-loss" : "");
    return kRepairNeededExitCode;
  }

  Result<repair::RepairPlan> make_plan() {
    Result<repair::RepairPlan> plan = runner_.run_task(repair::plan_repair(store_));
    if (!plan || plan->problems.empty()) return plan;
    const Result<client::Connector> connector = client::Connector::create(options_.client);
    FSTORE_RETURN_IF_ERROR(connector);
    const std::vector<std::string> addresses = list_log_node_addresses(plan->newest_root, store_.get_location());
    log_node_infos_ = fetch_log_node_infos(addresses, options_.timeout, *connector);
    Result<LogNodeInfos> infos = log_node_infos_;
    if (options_.applies_plan && !plan->is_root_current && !plan->truncates_log() && !addresses.empty()) {
      const uint64_t database_id = plan->newest_root.get_public_id(store_.get_location());
      infos = run_with_transport<LogNodeInfos>([&](Transport& transport) {
        return repair::remove_unfinished_overlaps(transport, log_node_infos_, database_id,
                                                  plan->state.log.end_slot.sequence, options_.timeout);
      });
      FSTORE_RETURN_IF_ERROR(infos);
    }
    repair::plan_generation(*infos, store_, *plan);
    return plan;
  }

  // Runs the task that `start_task` returns for a transport with the credentials of this command.
  template <typename Value>
  Result<Value> run_with_transport(absl::FunctionRef<Task<Result<Value>>(Transport&)> start_task) {
    may_have_sealed_ = true;
    return NodeSecurity::create({.replication = options_.client}).and_then([&](const auto& security) {
      SocketTransport transport(security.get());
      return runner_.run_task(start_task(transport));
    });
  }

  Status seal_log_nodes(const Root& root) {
    return run_with_transport<void>([&](Transport& transport) {
      return repair::seal_generations(transport, log_node_infos_, root.get_public_id(store_.get_location()),
                                      options_.timeout);
    });
  }

  // Returns the segment at which `plan` ends the log if the log nodes have it, but each one only once.
  Result<std::optional<repair::RebuiltSegment>> take_rebuilt_segment(const repair::RepairPlan& plan) {
    if (!rebuilt_segments_) {
      Result<repair::RebuiltSegments> segments = run_with_transport<repair::RebuiltSegments>([&](Transport& transport) {
        return repair::rebuild_segments(transport, store_, log_node_infos_, plan.newest_root, options_.timeout);
      });
      FSTORE_RETURN_IF_ERROR(segments);
      rebuilt_segments_ = std::move(*segments);
    }
    const repair::LogPrefix& log = plan.state.log;
    const std::string& error = rebuilt_segments_->error;
    // A trim can have erased the first batches of the slot. A member that is down may have later ones.
    if (const auto entry = rebuilt_segments_->segments.extract(log.end_slot);
        entry && entry.mapped().start_position == log.end_position &&
        (error.empty() || entry.mapped().has_all_records(log))) {
      return entry.mapped();
    }
    if (!error.empty()) fmt::print("problem: the log nodes could prevent the loss, but {}\n", error);
    return std::nullopt;
  }

  // Fails if a primary answers, or a node that has applied writes after `last_kept_position`. Without a plan, it needs
  // the root.
  Status check_nodes(const repair::RepairPlan* plan, Position last_kept_position = UINT64_MAX) {
    std::vector<std::string> addresses = options_.node_addresses;
    if (plan != nullptr) {
      addresses.push_back(plan->newest_root.primary_address);
      const StoredNodes stored = runner_.run_task(read_stored_nodes(store_)).value_or(StoredNodes());
      for (const StoredNodes::Entry& entry : stored.entries) addresses.push_back(entry.address);
    }
    Result<client::Connector> connector = client::Connector::create(options_.client);
    FSTORE_RETURN_IF_ERROR(connector);
    const monitoring::ClusterSample sample =
        monitoring::ClusterProber(runner_, store_, std::move(*connector), addresses, options_.timeout).take_sample();
    if (plan == nullptr && !sample.root) return {};
    const uint64_t id =
        plan != nullptr ? plan->newest_root.get_public_id(store_.get_location()) : sample.root->database_id;
    for (const auto& [address, node] : sample.nodes) {
      if (has_error_code(node.info, ErrorCode::kPermissionDenied)) {
        return make_error(ErrorCode::kPermissionDenied, "{} may be a running primary: {}", address,
                          node.info.error().message);
      }
      if (node.get_text("database_id") != fmt::format("{:016x}", id)) continue;
      if (node.get_text("role") == "primary") {
        return make_error(ErrorCode::kPreconditionFailed, "the primary {} is running; stop it before a repair",
                          address);
      }
      const int64_t position = node.get_number("applied_position").value_or(0);
      if (std::cmp_greater(position, last_kept_position)) {
        return make_error(
            ErrorCode::kPreconditionFailed,
            "the store's log ends at position {}, but {} has applied position {}; send it PROMOTE to keep "
            "those writes, or stop it to discard them",
            last_kept_position, address, position);
      }
    }
    return {};
  }

  // A second diagnosis also keeps a transient error from being taken for a lost object.
  Status check_plan_is_stable(const repair::RepairPlan& plan) {
    std::this_thread::sleep_for(kObservationTime);
    const Result<repair::RepairPlan> second = make_plan();
    FSTORE_RETURN_IF_ERROR(second);
    const auto summarize = [](const repair::RepairPlan& other) {
      return std::tuple(other.problems.size(), other.root_state, other.root_etag, other.term, other.checkpoint_id,
                        other.unused_sequence, other.state.catalog.checkpoint, other.state.log.end_slot,
                        other.may_lose_data(), other.generation, other.floor_batch.index, other.log_node_error.empty());
    };
    if (summarize(*second) == summarize(plan)) return {};
    return make_error(
        ErrorCode::kPreconditionFailed,
        "the store changed during the diagnosis, so nothing was repaired; stop all promotable nodes, and run it again");
  }

  const RepairOptions& options_;
  TaskRunner& runner_;
  ObjectStore& store_;
  LogNodeInfos log_node_infos_;  // Of the last diagnosis.
  std::optional<repair::RebuiltSegments> rebuilt_segments_;
  bool may_have_sealed_ = false;
};

int run_repair(RepairOptions options) {
  options.store.request_timeout = options.timeout;
  TaskRunner runner("repair");
  const Result<std::unique_ptr<ObjectStore>> store = open_s3_store(options.store);
  const Result<int> exit_code =
      store.and_then([&](const auto& opened) { return RepairCommand(options, runner, *opened).run(); });
  if (exit_code) return *exit_code;
  spdlog::error(
      "{}", (store ? (*store)->get_key_namespace() : KeyNamespace()).qualify_keys_in_text(exit_code.error().message));
  return EXIT_FAILURE;
}

}  // namespace

void add_repair_command(CLI::App& app, int& exit_code) {
  const auto options = std::make_shared<RepairOptions>();
  CLI::App& command = *app.add_subcommand("repair", "Diagnose and repair a database on which no primary can start");
  add_store_option(command, options->store.url);
  CLI::Option* apply =
      command.add_flag("--apply", options->applies_plan, "Carry out the plan instead of only printing it");
  command
      .add_flag("--accept-data-loss", options->accepts_data_loss,
                "Also carry out a plan that can discard acknowledged writes")
      ->needs(apply);
  command.add_option("--node", options->node_addresses, "Nodes to ask even if the store does not list them")
      ->type_name("HOST:PORT")
      ->delimiter(',');
  add_duration_option(command, "--timeout", options->timeout, "Time to wait for the store and for each node", 10ms);
  add_client_options(command, options->client);
  command.footer(R"(Examples:
  fstore repair --store http://127.0.0.1:7400/fstore
  fstore repair --store http://127.0.0.1:7400/fstore --apply

It refuses while a primary runs, deletes nothing, and can be interrupted and repeated.
The exit status is 0 if nodes can start, 3 if a repair is needed but was not applied, and 1 after an error.)");
  command.callback([options, &exit_code] { exit_code = run_repair(*options); });
}

}  // namespace fstore
