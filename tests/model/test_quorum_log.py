"""Checks quorum_log.pml exhaustively at small bounds, and that each of its rules is needed."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.requirements import require_program

MODEL_PATH = Path(__file__).with_name("quorum_log.pml")
DEFINITIONS = {
    "terms": "TERM_COUNT",
    "generations": "GENERATION_COUNT",
    "faulty_generations": "FAULTY_GENERATION_COUNT",
    "writes": "WRITE_COUNT",
    "reader": "HAS_READER",
    "collection": "HAS_COLLECTION",
    "deletion": "HAS_DELETION",
    "power_loss": "HAS_POWER_LOSS",
    "unreachable_member": "HAS_UNREACHABLE_MEMBER",
    "liveness": "CHECKS_LIVENESS",
    "removed_rule": "REMOVED_RULE",
}

# The default is two terms, one generation and two writes.
SMALL_BOUNDS = [
    "collection deletion power_loss",
    "unreachable_member",
    "terms=3 writes=1",
    "terms=3 collection faulty_generations=0",
    "generations=2 collection deletion faulty_generations=0",
    "generations=2 writes=1 faulty_generations=1",
    "writes=1 reader",
    "generations=2 writes=1 reader faulty_generations=0",
]
# For --long. Each takes minutes and several GB of memory.
LARGE_BOUNDS = [
    "writes=3 collection unreachable_member",
    "terms=3 collection",
    "terms=3 writes=3 collection faulty_generations=0",
    "generations=2 writes=1 deletion",
    "generations=2 faulty_generations=1",
    "generations=3 faulty_generations=0",
    "reader",
    "generations=2 reader faulty_generations=0",
    "generations=2 writes=1 reader faulty_generations=1",
    "generations=3 writes=1 reader faulty_generations=0",
    "terms=3 generations=2 collection faulty_generations=0",
]

COUNTEREXAMPLE_BOUNDS = {
    "commit_needs_two_members": "writes=1",
    "acknowledge_after_sync": "writes=1 power_loss",
    "append_without_gaps": "power_loss faulty_generations=0",
    "reveal_after_commit": "writes=1",
    "upload_only_committed": "writes=1 reader",
    "unresolved_write_is_indeterminate": "faulty_generations=0",
    "trim_after_checkpoint": "collection faulty_generations=0",
    "create_is_durable": "liveness writes=1",
    "create_names_process": "writes=1",
    "create_never_reopens": "writes=1",
    "root_names_created_members": "liveness writes=1",
    "append_after_root_update": "writes=1",
    "no_store_commit_during_root_update": "faulty_generations=0",
    "switch_stops_appends": "writes=1",
    "switch_uploads_all": "writes=1",
    "delete_leaves_tombstone": "deletion faulty_generations=0",
    "delete_after_root_update": "liveness writes=1 deletion",
    "delete_spares_later_terms": "liveness terms=3 writes=1 deletion faulty_generations=0",
    "overlap_commits_on_old": "generations=2 faulty_generations=0",
    "overlap_commits_on_new": "generations=2 faulty_generations=0",
    "overlap_uploads_base": "generations=2 faulty_generations=0 writes=1",
    "overlap_probes_old": "generations=2 faulty_generations=0 writes=1 reader",
    "overlap_probes_new": "generations=2 faulty_generations=0 writes=1 reader",
    "claim_keeps_generation": "writes=1",
    "seal_stops_appends": "writes=1",
    "seal_stops_acknowledgments": "writes=1 power_loss",
    "recovery_read_seals": "writes=1",
    "restart_seals": "writes=1",
    "restarted_member_is_not_intact": "writes=1",
    "unknown_is_not_empty": "writes=1",
    "at_most_one_unknown": "writes=1",
    "recovery_skips_one_member": "liveness writes=1 unreachable_member",
    "recovery_takes_longest_tail": "writes=1",
    "recovery_seals_store": "faulty_generations=0",
    "root_read_before_upload": "terms=3 collection faulty_generations=0",
    "upload_under_own_term": "terms=3 writes=3 collection faulty_generations=0",
    "only_primary_commits": "writes=1 reader",
    "proof_needs_primary": "writes=1 reader",
    "proof_needs_two_members": "writes=1 reader",
    "proof_names_generation": "generations=2 faulty_generations=0 writes=1 reader",
    "proof_names_probe": "faulty_generations=0 reader",
    "proof_after_root_update": "writes=1 reader",
    "switch_stops_proofs": "writes=1 reader",
    "store_proof_reads_root_first": "writes=1 reader",
    "store_proof_dates_from_root": "writes=1 reader",
    "member_proof_needs_two_members": "writes=1 reader",
    "member_proof_reads_store": "writes=1 reader",
    "member_proof_reads_root_last": "generations=2 faulty_generations=0 writes=1 reader",
}


def run_model_checker(directory, bounds):
    """Returns the verifier's output. `bounds` has words of the form NAME=VALUE, or NAME for the value 1."""
    require_program("spin")
    shutil.copy(MODEL_PATH, directory)
    options = [f"-D{DEFINITIONS[name]}={value or 1}" for name, value in re.findall(r"(\w+)=?(\w*)", bounds)]
    subprocess.run(["spin", *options, "-a", MODEL_PATH.name], cwd=directory, check=True)
    # Every step uses global variables, so partial order reduction would gain nothing.
    subprocess.run(["gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-o", "pan", "pan.c"], cwd=directory, check=True)
    return subprocess.run(["./pan", "-n", "-w23"], cwd=directory, capture_output=True, text=True).stdout


def assert_no_violation(output):
    print(output)
    assert "errors: 0" in output
    assert "Search not completed" not in output
    assert "depth too small" not in output


def pytest_generate_tests(metafunc):
    if "bounds" in metafunc.fixturenames:
        metafunc.parametrize("bounds", LARGE_BOUNDS if metafunc.config.getoption("--long") else SMALL_BOUNDS)


def test_protocol_has_no_violation(tmp_path, bounds):
    assert_no_violation(run_model_checker(tmp_path, f"{bounds} liveness"))


@pytest.mark.parametrize("rule", re.findall(r"^  ([a-z_]+),?$", MODEL_PATH.read_text().partition("};")[0], re.M))
def test_removing_a_rule_yields_a_counterexample(tmp_path, rule):
    assert "assertion violated" in run_model_checker(tmp_path, f"{COUNTEREXAMPLE_BOUNDS[rule]} removed_rule={rule}")
