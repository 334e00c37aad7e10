#!/usr/bin/python3
"""Removes one protocol step at a time from a scratch copy, and requires a test to find a safety violation."""

import re
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from simulate import REPOSITORY, Report, build_simulator, create_argument_parser, run_seeds


class Edit(NamedTuple):
    path: str  # Below src/.
    original: str  # Occurs exactly once.
    replacement: str


GENERATION = "quorum/member/stored_generation.cc"
RECOVERY = "quorum/client/tail_recovery.cc"
SWITCHES = "cluster/quorum_log/switching_appender.cc"
APPENDER = "cluster/quorum_log/generation_appender.cc"
SKIPPED_SEARCH = Edit(
    "cluster/quorum_log/hidden_generation.cc", "size() < quorum::kQuorumSize) co", "size() < SIZE_MAX) co"
)
MUTATIONS: dict[str, list[Edit]] = {
    # The new term reaches the store only with the first checkpoint, so only a higher term deposes the candidate.
    "term-in-root": [
        Edit(
            "cluster/primary/takeover.cc",
            "co_await replica.roots.replace_root(current, std::move(*claim), should_abandon_claim)",
            "StoredRoot{*claim, current.etag}",
        ),
        Edit("cluster/store_log/store_log.cc", "end.root_term != claim.term", "end.root_term > claim.term"),
        Edit("cluster/store_log/store_appender.cc", "root.term == first_slot_.term", "root.term <= first_slot_.term"),
        Edit("cluster/primary/primary.cc", "->term != term_", "->term > term_"),
    ],
    "sealing": [
        Edit(
            "cluster/store_log/store_log.cc",
            "if (tailer_.get_stored_end().sequence > slot.sequence) continue;",
            "if (claim.term > 0) co_return LogEnd{end.time, end.position, {claim.term, slot.sequence}};",
        )
    ],
    "position-gap": [Edit("storage/format/root.cc", "|| term == 1) return 0;", "|| term > 0) return 0;")],
    "string-read-proofs": [Edit("server/session/string_reads.cc", ".is_latest = true, .has_barrier = true, ", "")],
    "later-clock": [Edit("cluster/primary/log_clock.cc", "std::max(wall_ms, store->max_ms)}", "store->max_ms}")],
    "earlier-clock": [Edit("cluster/primary/log_clock.cc", "{std::min(wall_ms, store->min_ms),", "{store->min_ms,")],
    "diverged-token": [Edit("engine/reads/read_session.cc", "return Refusal::kDiverged;", "return std::nullopt;")],
    "stored-position-gaps": [Edit("storage/format/catalog.cc", "position_gaps.add_gap(gap)", "std::ignore = gap")],
    "deletion-after-fatal-error": [
        Edit("cluster/checkpoint/garbage_collector.cc", "if (errors_.get_fatal_error().is_ready()) co_return;", "")
    ],
    "object-checksum": [Edit("storage/format/coding.cc", "actual != expected", "actual == ~expected")],
    "page-checksum": [Edit("storage/format/page.cc", "actual != reference.key.checksum", "actual == 0")],
    # A segment that has taken the slot of a lost seal commits.
    "term-check-after-segment": [
        Edit(
            "cluster/store_log/store_appender.cc",
            "on_upload_(get_current_time() - start_time);",
            "co_return start_time != kNoDeadline;",
        )
    ],
    "seal-implied-by-next-term": [
        Edit("storage/log/log_slots.cc", "if (*content == SlotContent::kEmpty) co", "if (slot.term > 0) co")
    ],
    "lost-tail": [
        Edit("cluster/store_log/tail_recovery.cc", "queries_ = tasks_.spawn(query_all", "std::ignore = (query_all")
    ],
    "hole-in-log": [
        Edit(
            "storage/log/log_slots.cc",
            "return other.sequence > slot.sequence + in_flight_count;",
            "return in_flight_count == UINT64_MAX / 2;",
        )
    ],
    "outdated-root": [
        Edit(
            "storage/metadata/root_check.cc",
            "if (root.is_duplicate_at(store.get_location())) co",
            "if (root.term > 0) co",
        )
    ],
    "root-succession": [
        Edit("storage/metadata/root_tracker.cc", "if (!current) return {};", "if (known.term > 0) return {};")
    ],
    "deletion-expiry": [
        Edit(
            "cluster/checkpoint/garbage_collector.cc",
            "{key, get_deletion_expiry_time()}",
            "{key, get_current_time() + 1h}",
        )
    ],
    "repair-keeps-log": [
        Edit(
            "admin/repair/surviving_log.cc",
            "if (found == entries_.end()) break;",
            "if (found == entries_.end() || !prefix.segment_slots.empty()) break;",
        )
    ],
    "quorum-sync": [
        Edit(
            GENERATION,
            "is_writing_ = true;",
            "is_writing_ = true; if (on_sync_) state_.end_index = frame.get_end_index(), on_sync_();",
        )
    ],
    "quorum-size": [Edit("quorum/client/generation_writer.cc", "synced_counts[kQuorumSize - 1]", "synced_counts[0]")],
    "quorum-restart-seals": [
        Edit(GENERATION, "GenerationStatus::kRestarted", "GenerationStatus::kOpen"),
        Edit(GENERATION, "is_sealed_(true) {", "is_sealed_(false) { next_index_ = state_.end_index;"),
    ],
    "quorum-old-disk": [Edit(RECOVERY, "intact_count += status ==", "intact_count += status >=")],
    "quorum-unknown": [Edit(RECOVERY, "intact_count + 1 >=", "intact_count + unknown_count + 1 >=")],
    "quorum-recovery-size": [Edit(RECOVERY, "intact_count + 1 >=", "intact_count + 2 >=")],
    "quorum-silent-member": [Edit(RECOVERY, "intact_count + 1 >=", "intact_count >=")],
    # A candidate reads the members without stopping them.
    "quorum-seal": [
        Edit(GENERATION, "  seal();\n  std::vector", "  std::vector"),
        Edit(RECOVERY, "Seal{id}", "Probe{id}"),
        Edit(RECOVERY, "intact_count += status ==", "intact_count += status <="),
        Edit(RECOVERY, "lacking_count += status ==", "lacking_count += status <="),
    ],
    "quorum-create-names-process": [
        Edit("quorum/member/log_member.cc", "request.process_id == options_.process_id && ", "")
    ],
    "quorum-tombstone": [Edit("quorum/member/log_member.cc", " && !tombstones_.contains(id)", "")],
    "quorum-tail": [
        Edit(
            "cluster/quorum_log/generation_recovery.cc",
            'record_rare_branch("tail of a generation stored")',
            "segments->pop_back()",
        )
    ],
    "quorum-term-confirmation": [
        Edit(
            SWITCHES, "if (co_await confirm_generations", "if (deadline != kNoDeadline || co_await confirm_generations"
        )
    ],
    "quorum-store-is-no-proof": [Edit("cluster/replication/follower.cc", "log_end.is_proof && ", "")],
    "quorum-switch-stores-batches": [Edit(SWITCHES, "co_await generation_appender_->store_all_batches();", "")],
    "quorum-switch-stops-proofs": [Edit(SWITCHES, "if (!pause_time_) {", "if (generation_appender_) {")],
    "quorum-overlap-stores-batches": [Edit(APPENDER, "  co_await store_all_batches();\n", "")],
    "quorum-overlap-commits-on-new": [Edit(APPENDER, "< new_->get_committed_count()", "< batch_count_")],
    "quorum-overlap-commits-on-old": [Edit(APPENDER, "commits(current_->get", "commits((new_ ? new_ : current_)->get")],
    "quorum-upload-only-committed": [
        Edit("cluster/quorum_log/segment_archiver.cc", " || entry.end_batch_count > released_count_", "")
    ],
    "quorum-checkpoint-waits": [
        Edit("cluster/checkpoint/stored_cuts.h", "stored_sequence_ >= sequence", "sequence > 0")
    ],
    "quorum-trim": [Edit(SWITCHES, "bind_to_member(address), index}", "bind_to_member(address), index + 1}")],
    "quorum-trimmed-batches": [
        Edit(
            "cluster/quorum_log/generation_recovery.cc",
            "if (state.first_index <= next_index_) continue;",
            "if (state.first_index <= UINT64_MAX) continue;",
        )
    ],
    "quorum-root-backup": [Edit(SWITCHES, "backup_.spawn(back_up_root(root));", "")],
    "quorum-hidden-generation": [SKIPPED_SEARCH],
    # The search seals the deposed primary's generation, and an overlap's last batches meet the seal in the store.
    "quorum-switch-meets-seal": [
        Edit(SWITCHES, "if (is_sealed == false) co_return true;", "if (is_sealed.has_value()) co_return true;"),
        Edit(APPENDER, "unmarked_count = batch_count_;", "unmarked_count = 0;"),
        SKIPPED_SEARCH,
    ],
    "segment-copy": [
        Edit(
            "cluster/store_log/seal_guard.cc",
            "if (segment->header.slot != slot) co_return",
            "if (slot.term > 0) co_return",
        )
    ],
    "quorum-later-generation": [
        Edit("quorum/client/generation_lifecycle.cc", "id.term > term", "term == 0"),
        Edit(SWITCHES, " || is_deposed();", ";"),
    ],
    "quorum-duplicate": [Edit("cluster/primary/takeover.cc", "root.log_nodes = {};", "")],
    "cached-row-update": [Edit("engine/adoption/row_updater.cc", "cache.update_row(table, row)", "std::ignore = row")],
    "cached-row-checkpoint": [Edit("cache/memory/page_cache.cc", " && row.get_checkpoint_id() <= checkpoint_id", "")],
    "cached-row-restart": [Edit("cache/memory/page_cache.cc", "if (!is_continuous) min_row", "if (false) min_row")],
    "cached-row-late-insertion": [
        Edit("cache/memory/page_cache.cc", "get_checkpoint_id() != updated_checkpoint_id_", "get_key().empty()")
    ],
    # Seals still link the terms, but no longer stop the old primary.
    "seal-stops-writer": [
        Edit(
            "cluster/store_log/segment_uploader.cc",
            "create_log_object(store_, slot, bytes)",
            "store_.put_object({key, bytes})",
        )
    ],
    "root-reread-after-sealing": [
        Edit(
            "cluster/store_log/store_log.cc",
            "hints.own_first_slot = {claim.term, slot.sequence};",
            "co_return LogEnd{end.time, end.position, {claim.term, slot.sequence}};",
        )
    ],
    "permanent-seals": [Edit("cluster/checkpoint/garbage_collector.cc", "!is_seal &&", "(is_seal || true) &&")],
    "floor-check": [
        Edit(
            "cluster/store_log/log_tailer.cc",
            'co_return make_error(ErrorCode::kPreconditionFailed, "sequence {} is below the log floor", sequence);',
            "",
        )
    ],
    # A starting node serves once it has reached the primary's committed position.
    "log-end-at-start": [
        Edit(
            "engine/core/engine.cc",
            "servable.time != kDistantPast",
            "acknowledged.time != kDistantPast",
        )
    ],
    "barrier-covers-in-flight": [
        Edit("cluster/primary/term_verifier.cc", "writer_.get_sent_position()", "writer_.get_committed_position()")
    ],
    "term-verification": [
        Edit(
            "cluster/primary/term_verifier.cc",
            "  const Result<bool> is_current =",
            "  for (WaitingProbe& probe : std::exchange(probes, {})) probe.send_reply(probe.reply);\n"
            "  const Result<bool> is_current =",
        )
    ],
    # A deposed primary answers CONFLICT, EXISTS and NOTABLE from old data.
    "failed-write-waits-for-commit": [
        Edit(
            "cluster/primary/sequencer.cc",
            "  sequenced.batch_index = writer_.request_batch();",
            "  if (sequenced_.size() == 1 && sequenced.record.empty())\n"
            "    send_reply(sequenced.write.reply, sequenced.result);\n"
            "  sequenced.batch_index = writer_.request_batch();",
        )
    ],
    "final-read-check": [
        Edit(
            "engine/reads/read_session.cc",
            "refusal = check_snapshot(request, &snapshot, now)",
            "refusal = std::nullopt",
        )
    ],
    "adoption-rebase": [
        Edit("engine/core/engine.cc", "plan.schema_epoch != current_->point.schema_epoch", "rebase_count < 0")
    ],
    # Any node that answers at the address in the root, with the same database id, counts as the primary.
    "primary-identity": [
        Edit("cluster/replication/primary_verifier.cc", "if (*is_same_store) break;", "if (primary_id != 0) break;")
    ],
    "import-lease": [Edit("cluster/checkpoint/garbage_collector.cc", " && !holds_.is_import_open(import)", "")],
    "export-lease": [Edit("cluster/checkpoint/lease_holds.cc", "if (exports_.empty() ||", "if (pack > 0 ||")],
    "lease-renewal": [Edit("cluster/primary/lease_request.cc", "++lease.renewal_count;", "")],
    "purge-merge": [
        Edit("admin/purge/database_rewriter.cc", "!table.descriptor.runs.empty()", "table.descriptor.runs.size() > 1")
    ],
    "purge-dropped-pages": [
        Edit("admin/purge/pack_finder.cc", " || !catalog.tables.contains", " && catalog.tables.contains")
    ],
    "copy-term": [Edit("admin/copy/destination.cc", "claim.run_count % (kTermRange / 2)", "1")],
    "history-log": [
        Edit(
            "cluster/checkpoint/garbage_collector.cc", "root_.get_oldest_log_slot()", "root_.checkpoint.point.next_slot"
        )
    ],
    "history-catalogs": [Edit("storage/format/history.cc", "return name &&", "return !name &&")],
    "history-imported-packs": [Edit("storage/format/history.cc", "is_import_pack(released.pack) ||", "")],
    "history-checkpoint-at-import": [Edit("cluster/checkpoint/history_keeper.cc", "::state) > 0;", "::state) < 0;")],
    "history-held-pack-list": [
        Edit("storage/metadata/held_packs.cc", "!root.history.held_pack_list_key.empty()", "false")
    ],
    "history-newest-catalog": [
        Edit("storage/metadata/held_packs.cc", "manifest.tables.clear();", "manifest.packs.clear();")
    ],
    "history-export-lease": [Edit("cluster/checkpoint/history_keeper.cc", "(history, exports_,", "(history, {},")],
    "history-root-before-deletion": [
        Edit(
            "cluster/checkpoint/history_keeper.cc",
            "::store_history(Root root) {",
            "::store_history(Root root) { collector_.note_stored_root(root);",
        )
    ],
    "history-window-start": [
        Edit(
            "storage/metadata/history_policy.cc", "start_id = kept.checkpoint.id;", "start_id = kept.checkpoint.id + 1;"
        )
    ],
    "history-window-on-full-store": [
        Edit(
            "cluster/checkpoint/full_store_collector.cc",
            "value_or(std::chrono::milliseconds(root_.history_window_ms))",
            "value_or(0s)",
        )
    ],
    "lease-duration-on-full-store": [
        Edit("cluster/checkpoint/full_store_collector.cc", " + open.lease.duration_ms", "")
    ],
    "history-segments-behind-seal": [
        Edit("storage/metadata/log_cursor.cc", "return discard_reads();", "return reads_.pop_front();")
    ],
    "history-renamed-table": [Edit("storage/metadata/past_tables.cc", "skipped_tables_.insert(table);", "")],
}

# Without one of these, the nodes stop or wait, although the fault model says that they go on.
LIVENESS_MUTATIONS = {
    "segment-copy",
    "seal-implied-by-next-term",
    "outdated-root",
    "root-succession",
    "quorum-silent-member",
    "quorum-trimmed-batches",
    "quorum-root-backup",
}

READS = "router/session/read_forwarder.cc"
RETRIES = "router/session/retry_policy.cc"
WRITES = "router/session/write_forwarder.cc"
DISPATCHER = "router/session/command_dispatcher.cc"
SESSION = "router/session/client_session.cc"
TRUST = "router/nodes/trust_registry.cc"
POOL = "router/nodes/upstream_pool.cc"
TRANSMITTED_CONDITION = "stays_open || (!is_logged_out && request.end_offset <= upstream.get_transmitted_offset())"
# Each must fail a test of router_test.
ROUTER_MUTATIONS: dict[str, list[Edit]] = {
    "router-after": [Edit(READS, "std::max(options.after.value_or(0), min_position)", "options.after.value_or(0)")],
    "router-error-position": [Edit("router/nodes/reply_scanner.cc", "return take_number(text, '=');", "return {};")],
    "router-write-position": [
        Edit(WRITES, "session_.position.record_reply(position,", "session_.position.record_reply(0,")
    ],
    "router-tenant-position": [Edit(READS, "positions.get_position(request.tenants)", "0")],
    "router-copy-token": [Edit(READS, "options.token = token;", "options.token = 0;")],
    "router-reply-order": [Edit(READS, "return *request.position >= get_min_position(request) &&", "return")],
    "router-barrier": [Edit(READS, " || (!has_delivered_read_ && !options.after)", "")],
    "router-barrier-until-delivery": [
        Edit(READS, "  attempt.latency_class =", "has_delivered_read_ = true; attempt.latency_class =")
    ],
    "router-write-waits": [Edit(DISPATCHER, "type != type_", "type != type_ && type != RequestType::kWrite")],
    "router-read-waits": [Edit(DISPATCHER, "type != type_", "type != type_ && type != RequestType::kRead")],
    "router-later-writes-answered": [Edit(WRITES, "if (sent_count_ > 0) return;", "")],
    "router-later-writes-refused": [Edit(WRITES, "request.position || is_error(", "is_error(")],
    "router-whole-transaction": [
        Edit(
            "router/session/open_transaction.cc",
            "request.bytes.swap(bytes_);",
            "request.bytes = bytes_.substr(answered_bytes_);",
        )
    ],
    "router-indeterminate-loss": [
        Edit(WRITES, TRANSMITTED_CONDITION, f"({TRANSMITTED_CONDITION}) && failure != Failure::kLost")
    ],
    "router-indeterminate-timeout": [
        Edit(WRITES, TRANSMITTED_CONDITION, f"({TRANSMITTED_CONDITION}) && failure != Failure::kTimeout")
    ],
    "router-indeterminate-term": [Edit(WRITES, "(upstream_term_ >= context_.directory.get_term())", "(true)")],
    "router-no-overtaking": [Edit(WRITES, "indeterminate_term_ = upstream_term_;", "")],
    "router-write-term": [Edit(WRITES, "std::to_string(upstream_term_)", '"0"')],
    # A reply's age counts from its reception, so the node's staleness and the wait in the router add up.
    "router-staleness-margin": [
        Edit("router/session/reply_freshness.cc", "request.proof_time + max_staleness", "now + max_staleness")
    ],
    "router-staleness-deadline": [Edit(READS, " && context_.get_time() <= request.reply_deadline", "")],
    "router-staleness-in-socket": [
        Edit(
            "router/nodes/upstream.cc",
            "return !was_held_back_ && pool_.get_time()",
            "return was_held_back_ || pool_.get_time()",
        )
    ],
    "router-snapshot-hedging": [Edit(READS, "first->type == RequestType::kRead && latency_class", "latency_class")],
    "router-snapshot-connection": [
        Edit(READS, "if (request.type == RequestType::kSnapshotBegin) upstream.prevent_reuse();", "")
    ],
    "router-snapshot-loss": [
        Edit(READS, 'if (is_pinned) record_rare_branch("router lost a snapshot");', "pinned_position_.reset();")
    ],
    "router-pool-per-user": [Edit(POOL, "try_emplace({user, password},", "try_emplace({{}, {}},")],
    # A password is accepted while another session uses it.
    "router-login-verification": [
        Edit(
            DISPATCHER,
            "  if (is_error(request.reply)) {",
            "if (is_error(request.reply) &&\n"
            "    session_.context.upstreams.get_account(*login->user, *login->password).use_count() == 2) {",
        )
    ],
    "router-noauth": [Edit(READS, "upstream.has_login() && ", "")],
    "router-noperm": [Edit(RETRIES, "kUnavailable)) return kFinal;", "kUnavailable)) return kOverloaded;")],
    "router-tenant-limit": [Edit(RETRIES, "is_exceeded_limit(reason)", "reason.empty()")],
    "router-node-id": [
        Edit(
            "router/nodes/link.cc",
            "  FSTORE_CO_RETURN_IF_ERROR(reply);",
            'if (!reply && !reply.error().message.starts_with("the node replied")) FSTORE_CO_RETURN_IF_ERROR(reply);',
        )
    ],
    "router-verified-successor": [Edit(TRUST, "(!has_known_primary_ && report.is_serving)", "report.term > term_")],
    "router-database-id": [Edit(TRUST, "report.database_id != database_id_", "report.database_id.empty()")],
    "router-client-buffer": [Edit(SESSION, "pipeline_bytes < kMaxReadBytes", "pipeline_bytes < SIZE_MAX")],
    "router-total-buffer": [Edit(SESSION, "(buffers.can_grow(*this) && unsent", "(unsent")],
    "router-oldest-reply": [Edit(SESSION, "is_next ? admits_next_reply :", "is_next ? admits_later_replies :")],
    "router-budget": [Edit(RETRIES, "!budget.has_tokens(static_cast<double>(read_count))", "read_count == 0")],
}


@contextmanager
def apply_edits(source_directory: Path, edits: list[Edit]) -> Iterator[None]:
    paths = {edit.path: source_directory / "src" / edit.path for edit in edits}
    original_texts = {path: path.read_text() for path in paths.values()}
    for edit in edits:
        text = paths[edit.path].read_text()
        if (match_count := text.count(edit.original)) != 1:
            sys.exit(f"src/{edit.path} has {match_count} occurrences of {edit.original!r}, expected 1")
        paths[edit.path].write_text(text.replace(edit.original, edit.replacement))
    yield
    for path, text in original_texts.items():
        path.write_text(text)


def find_survivors_of_simulation(
    copy: Path, names: list[str], seeds: range, job_count: int, scenario: str
) -> Iterator[str]:
    def run_copy() -> Report:
        return run_seeds(build_simulator(copy, copy / "build", job_count), seeds, job_count, scenario)

    if names and (failures := run_copy().failures):
        sys.exit(f"seed {failures[0].seed} fails without a mutation")
    for name in names:
        with apply_edits(copy, MUTATIONS[name]):
            report = run_copy()
        checks = Counter(failure.check for failure in report.failures)
        summary = ", ".join(f"{check} {count}" for check, count in checks.most_common())
        print(f"{name}: {len(report.failures)} of {len(seeds)} seeds fail ({summary})", flush=True)
        ignored_checks = ("crash",) if name in LIVENESS_MUTATIONS else ("liveness", "crash")
        if all(check.startswith(ignored_checks) for check in checks):
            yield name


def list_failing_router_tests(copy: Path, job_count: int) -> list[str]:
    """A crash counts only through the assertions that have failed before it."""
    program = build_simulator(copy, copy / "build", job_count, "router_test")
    output = subprocess.run([program], capture_output=True, text=True, errors="replace", check=False).stdout
    return re.findall(r"^\[  FAILED  \] \w+\.(\w+) \(", output, re.MULTILINE)


def find_survivors_of_router_tests(copy: Path, names: list[str], job_count: int) -> Iterator[str]:
    if names and (tests := list_failing_router_tests(copy, job_count)):
        sys.exit(f"{tests[0]} fails without a mutation")
    for name in names:
        with apply_edits(copy, ROUTER_MUTATIONS[name]):
            tests = list_failing_router_tests(copy, job_count)
        print(f"{name}: {len(tests)} tests fail ({', '.join(tests[:3])})", flush=True)
        if not tests:
            yield name


def main() -> int:
    parser = create_argument_parser(__doc__, 3000)
    all_names = [*MUTATIONS, *ROUTER_MUTATIONS]
    parser.add_argument("--mutation", action="append", choices=all_names, help="repeatable; None means all")
    parser.add_argument("--router", action="store_true", help="only the mutations of the router")
    options = parser.parse_args()
    names = options.mutation or (ROUTER_MUTATIONS if options.router else all_names)
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    with tempfile.TemporaryDirectory(prefix="fstore-mutation-") as scratch_directory:
        copy = Path(scratch_directory) / "fstore"
        shutil.copytree(REPOSITORY, copy, ignore=shutil.ignore_patterns("build", ".git"))
        surviving_mutations = [
            *find_survivors_of_simulation(
                copy, [name for name in names if name in MUTATIONS], seeds, options.job_count, options.scenario
            ),
            *find_survivors_of_router_tests(
                copy, [name for name in names if name in ROUTER_MUTATIONS], options.job_count
            ),
        ]
    if surviving_mutations:
        print(f"no safety violation without: {', '.join(surviving_mutations)}")
    return 1 if surviving_mutations else 0


if __name__ == "__main__":
    sys.exit(main())
