#!/usr/bin/python3
"""Removes one protocol step at a time from a scratch copy, and requires the simulation to find a safety violation."""

import shutil
import sys
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from simulate import REPOSITORY, build_simulator, create_argument_parser, run_seeds


class Edit(NamedTuple):
    path: str  # Below src/.
    original: str  # Occurs exactly once.
    replacement: str


MUTATIONS: dict[str, list[Edit]] = {
    # The new term reaches the store only with the first checkpoint, so only a higher term deposes the candidate.
    "term-in-root": [
        Edit(
            "cluster/primary/takeover.cc",
            "co_await replica.roots.replace_root(std::move(current), std::move(claim))",
            "StoredRoot{claim, current.etag}",
        ),
        Edit("cluster/primary/takeover.cc", "end.root_term != term", "end.root_term > term"),
        Edit("cluster/primary/term_verifier.cc", "root.term != term_", "root.term > term_"),
        Edit("cluster/primary/primary.cc", "->term != term_", "->term > term_"),
    ],
    "sealing": [
        Edit(
            "cluster/primary/takeover.cc",
            "if (end.free_slot.term == term) co_return Leadership{std::move(*claimed), end, predecessor_address};",
            "if (term > 0) co_return Leadership{*claimed, {end.time, end.position, {term, end.free_slot.sequence}}};",
        )
    ],
    "cached-row-update": [Edit("engine/adoption/row_updater.cc", "cache.update_row(table, row)", "std::ignore = row")],
    "cached-row-checkpoint": [Edit("cache/memory/page_cache.cc", " && row.get_checkpoint_id() <= checkpoint_id", "")],
    "cached-row-restart": [Edit("cache/memory/page_cache.cc", "if (!is_continuous) min_row", "if (false) min_row")],
    "cached-row-late-insertion": [
        Edit("cache/memory/page_cache.cc", "get_checkpoint_id() != updated_checkpoint_id_", "get_key().empty()")
    ],
    # Seals still link the terms, but no longer stop the old primary.
    "seal-stops-writer": [Edit("cluster/primary/log_writer.cc", ".if_absent = true", ".if_absent = false")],
    "root-reread-after-sealing": [
        Edit(
            "cluster/primary/takeover.cc",
            "    if (has_error_code(etag, ErrorCode::kPreconditionFailed)) {",
            "    if (etag && end.free_slot.term + 1 == term) {\n"
            "      co_return Leadership{*claimed, {end.time, end.position, {term, end.free_slot.sequence}}};\n"
            "    }\n"
            "    if (has_error_code(etag, ErrorCode::kPreconditionFailed)) {",
        )
    ],
    "permanent-seals": [Edit("cluster/checkpoint/garbage_collector.cc", "!is_seal &&", "(is_seal || true) &&")],
    "floor-check": [
        Edit(
            "cluster/replication/log_tailer.cc",
            'co_return make_error(ErrorCode::kPreconditionFailed, "sequence {} is below the log floor", sequence);',
            "",
        )
    ],
    # A starting node serves once it has reached the primary's committed position.
    "log-end-at-start": [
        Edit(
            "engine/core/engine.cc",
            "freshness.servable.time != kDistantPast",
            "freshness.acknowledged.time != kDistantPast",
        )
    ],
    "barrier-covers-in-flight": [
        Edit("cluster/primary/term_verifier.cc", "writer_.get_sent_position()", "writer_.get_committed_position()")
    ],
    "term-verification": [
        Edit(
            "cluster/primary/term_verifier.cc",
            "  const Result<StoredRoot> stored =",
            "  for (WaitingProbe& probe : std::exchange(probes, {})) probe.send_reply(probe.reply);\n"
            "  const Result<StoredRoot> stored =",
        )
    ],
    # A deposed primary answers CONFLICT, EXISTS and NOTABLE from old data.
    "failed-write-waits-for-commit": [
        Edit(
            "cluster/primary/sequencer.cc",
            "  sequenced_.push_back(std::move(write));",
            "  if (sequenced_.empty() && write.record.empty()) send_reply(write, write.result);\n"
            "  sequenced_.push_back(std::move(write));",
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


def main() -> int:
    parser = create_argument_parser(__doc__, 3000)
    parser.add_argument("--mutation", action="append", choices=list(MUTATIONS), help="repeatable; None means all")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    surviving_mutations = []
    with tempfile.TemporaryDirectory(prefix="fstore-mutation-") as scratch_directory:
        copy = Path(scratch_directory) / "fstore"
        shutil.copytree(REPOSITORY, copy, ignore=shutil.ignore_patterns("build", ".git"))
        baseline = run_seeds(build_simulator(copy, copy / "build", options.job_count), seeds, options.job_count)
        if baseline.failures:
            sys.exit(f"seed {baseline.failures[0].seed} fails without a mutation")
        for name in options.mutation or MUTATIONS:
            with apply_edits(copy, MUTATIONS[name]):
                report = run_seeds(build_simulator(copy, copy / "build", options.job_count), seeds, options.job_count)
            checks = Counter(failure.check for failure in report.failures)
            summary = ", ".join(f"{check} {count}" for check, count in checks.most_common())
            print(f"{name}: {len(report.failures)} of {len(seeds)} seeds fail ({summary})", flush=True)
            if all(check.startswith(("liveness", "crash")) for check in checks):
                surviving_mutations.append(name)
    if surviving_mutations:
        print(f"no safety violation without: {', '.join(surviving_mutations)}")
    return 1 if surviving_mutations else 0


if __name__ == "__main__":
    sys.exit(main())
