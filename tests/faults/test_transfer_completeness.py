"""An import replaces tables once, and only with complete input. The tools report local I/O errors and interrupts."""

import os
import select
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness.process import Process, build_environment, run_program
from harness.request_gate import start_request_gate
from harness.store import format_store_url
from harness.transfer import (
    IMPORTED_PACK_PREFIX,
    SHORT_RETENTION,
    format_command,
    generate_tables,
    read_tables,
    run_command,
    run_successfully,
    start_command,
    write_shuffled_file,
    write_tables,
)
from harness.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.page_store

ONE_ROW = {b"t": {b"key": b"value"}}


@pytest.fixture
def start_redirected(cluster):
    """Starts a tool with a piped standard error, the given `streams`, and an RLIMIT_FSIZE of `max_file_bytes`."""
    processes = []

    def start_tool(*arguments, max_file_bytes="unlimited", **streams):
        command = ["prlimit", f"--fsize={max_file_bytes}", *map(str, format_command(cluster, *arguments))]
        processes.append(
            subprocess.Popen(command, env=build_environment(), stderr=subprocess.PIPE, text=True, **streams)
        )
        return processes[-1]

    yield start_tool
    for process in processes:
        with process:
            process.kill()


def assert_failure(process, expected_message):
    errors = process.communicate(timeout=TIMEOUT_S)[1]
    assert (process.returncode, expected_message in errors) == (1, True), errors


@pytest.mark.log_nodes
@pytest.mark.parametrize("mode", ["wb", "ab"])
@pytest.mark.parametrize("file_format", ["csv", "jsonl"])
def test_a_redirected_export_that_ends_at_a_record_boundary_is_refused(
    cluster, tmp_path, start_redirected, file_format, mode
):
    client = cluster.start_primary(checkpoint_interval="50ms").connect()
    tables = generate_tables("t", [500], value_bytes=20)
    write_tables(client, tables)
    expected_text = run_successfully(cluster, "export", format=file_format)
    earlier_text = "\n" * 5 if mode == "ab" else ""
    path = tmp_path / "output"

    path.write_text(earlier_text)
    boundary = len(earlier_text) + expected_text.index("\n", 10_000) + 1
    with path.open(mode) as output:
        exporter = start_redirected("export", "--format", file_format, stdout=output, max_file_bytes=boundary)
    exporter.wait(TIMEOUT_S)
    result = run_command(cluster, "import", path, replace=True)
    assert read_tables(client) == tables
    assert "an export that failed" in result.stderr
    assert_failure(exporter, "File too large")

    path.write_text(earlier_text)
    with path.open(mode) as output:
        assert start_redirected("export", "--format", file_format, stdout=output).wait(TIMEOUT_S) == 0
        os.write(output.fileno(), b"later")
    assert path.read_text() == earlier_text + expected_text + "later"


@pytest.mark.log_nodes
@pytest.mark.parametrize("output_path", ["-", "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"])
def test_an_export_to_a_named_descriptor_appends_to_its_file(cluster, tmp_path, start_redirected, output_path):
    write_tables(cluster.start_primary().connect(), ONE_ROW)
    path = tmp_path / "output"
    path.write_text("earlier\n")
    with path.open("ab") as output:
        assert start_redirected("export", "--output", output_path, stdout=output).wait(TIMEOUT_S) == 0
    assert path.read_text() == "earlier\n" + run_successfully(cluster, "export")


@pytest.mark.log_nodes
def test_an_import_reports_the_file_size_limit(cluster, tmp_path, start_redirected):
    cluster.start_primary()
    path = write_shuffled_file(tmp_path / "input", generate_tables("t", [200]))
    assert_failure(start_redirected("import", path, max_file_bytes=4096), "File too large")


@pytest.mark.log_nodes
@pytest.mark.parametrize("path", ["-", "/dev/stdin"])
def test_replace_stages_a_pipe_without_committing_it(cluster, path):
    client = cluster.start_primary().connect()
    write_tables(client, ONE_ROW)
    result = run_command(cluster, "import", path, standard_input="key,value\nnew,1\n", table="t", replace=True)
    assert read_tables(client) == ONE_ROW
    assert (result.returncode, "pass --commit 1 --replace" in result.stderr) == (1, True), result.stderr
    run_successfully(cluster, "import", commit=1, replace=True)
    assert read_tables(client) == {b"t": {b"new": b"1"}}


@pytest.mark.log_nodes
@pytest.mark.parametrize("template", ['({}) | "$@"', '"$@" <({})'])
def test_the_partial_output_of_a_failed_producer_is_not_committed(cluster, template):
    client = cluster.start_primary().connect()
    script = template.format("echo key,value; echo first,1; exit 1")
    result = run_program("bash", "-c", script, "bash", *format_command(cluster, "import", table="t"))
    assert read_tables(client) == {}
    assert (result.returncode, "pass --commit 1. " in result.stderr) == (1, True), result.stderr
    run_successfully(cluster, "import", commit=1)
    assert read_tables(client) == {b"t": {b"first": b"1"}}


@pytest.mark.log_nodes
def test_replace_commits_a_file_on_standard_input(cluster, tmp_path, start_redirected):
    client = cluster.start_primary().connect()
    client.write("TABLE.CREATE", "t")
    with write_shuffled_file(tmp_path / "input", ONE_ROW).open() as file:
        assert start_redirected("import", "--replace", stdin=file).wait(TIMEOUT_S) == 0
    assert read_tables(client) == ONE_ROW


@pytest.mark.log_nodes
def test_a_file_that_is_still_being_written_is_not_committed(cluster, tmp_path):
    client = cluster.start_primary().connect()
    write_tables(client, ONE_ROW)
    with (tmp_path / "input").open("wb", buffering=0) as file:
        file.write(b"key,value\nfirst,1\n")
        cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": IMPORTED_PACK_PREFIX})
        importer = start_command(cluster, "import", file.name, table="t", replace=True)
        cluster.page_store.wait_for_injections(1)
        file.write(b"second,2\n")
    cluster.page_store.set_faults()
    assert importer.wait_for_exit() == 1
    assert "was modified during the import" in importer.read_log()
    assert read_tables(client) == ONE_ROW


def start_held_import(cluster, path, held_path_part):
    """Returns the importer, and the gate that holds its first PUT whose path contains `held_path_part`."""
    gate = start_request_gate(cluster)
    gate.hold_from("PUT", held_path_part)
    importer = start_command(cluster, "import", path, table="t", replace=True, store=format_store_url(gate.port))
    gate.wait_until_holding()
    return importer, gate


@pytest.mark.log_nodes
def test_a_file_that_is_rotated_before_it_is_opened_is_not_committed(cluster, tmp_path):
    client = cluster.start_primary().connect()
    write_tables(client, ONE_ROW)
    path = tmp_path / "input"
    path.write_text("key,value\nfirst,1\nsecond,2\n")
    importer, gate = start_held_import(cluster, path, "/challenges/")
    path.rename(tmp_path / "input.1")
    path.write_text("key,value\nfirst,1\n")
    gate.release_requests()
    assert (importer.wait_for_exit(), read_tables(client)) == (1, ONE_ROW)
    assert "was modified during the import" in importer.read_log()


@pytest.mark.log_nodes
@pytest.mark.parametrize("is_appended", [False, True])
@pytest.mark.parametrize("is_path_reused", [False, True])
def test_a_file_that_is_unlinked_after_the_read_commits_only_unmodified(cluster, tmp_path, is_path_reused, is_appended):
    client = cluster.start_primary().connect()
    write_tables(client, ONE_ROW)
    path = tmp_path / "input"
    with path.open("wb", buffering=0) as file:
        file.write(b"key,value\nfirst,1\n")
        importer, gate = start_held_import(cluster, path, "/packs/")
        path.unlink()
        if is_path_reused:
            path.write_text("key,value\n")
        if is_appended:
            file.write(b"second,2\n")
    gate.release_requests()
    expected = (1, ONE_ROW) if is_appended else (0, {b"t": {b"first": b"1"}})
    assert (importer.wait_for_exit(), read_tables(client)) == expected


@pytest.mark.log_nodes
def test_the_file_count_can_exceed_the_descriptor_limit(cluster, tmp_path):
    client = cluster.start_primary().connect()
    paths = [tmp_path / f"{index}.csv" for index in range(600)]
    for path in paths:
        path.write_text(f"key,value\n{path.stem},1\n")
    command = ["prlimit", "--nofile=256", *map(str, format_command(cluster, "import", *paths, table="t"))]
    subprocess.run(command, env=build_environment(), check=True, timeout=TIMEOUT_S)
    assert len(read_tables(client)[b"t"]) == len(paths)


@pytest.mark.parametrize("file_index", [0, -1])
@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("is_appended", [False, True])
def test_one_of_many_files_can_be_renamed_after_the_read(cluster, tmp_path, file_index, is_deleted, is_appended):
    client = cluster.start_primary().connect()
    paths = [tmp_path / f"{index}.csv" for index in range(200)]
    for path in paths:
        path.write_text(f"key,value\n{path.stem},1\n")
    gate = start_request_gate(cluster)
    gate.hold_from("PUT", "/packs/")
    command = format_command(cluster, "import", *paths, table="t", store=format_store_url(gate.port))
    importer = cluster.own_process(Process(["prlimit", "--nofile=256", *command], tmp_path / "import.log"))
    gate.wait_until_holding()
    with paths[file_index].open("a") as file:
        paths[file_index].unlink() if is_deleted else paths[file_index].rename(tmp_path / "renamed")
        file.write("late,1\n" if is_appended else "")
    gate.release_requests()
    assert importer.wait_for_exit() == (1 if is_appended else 0), importer.read_log()
    assert len(read_tables(client).get(b"t", {})) == (0 if is_appended else len(paths))


@pytest.mark.log_nodes
@pytest.mark.parametrize("flags", [["--replace"], []])
def test_a_commit_that_takes_effect_during_the_resumed_import_is_not_repeated(cluster, tmp_path, flags):
    client = cluster.start_primary().connect()
    options = {"resume_dir": tmp_path / "state"}
    cluster.page_store.set_faults({"fault": "stall", "methods": ["LIST"], "key_contains": IMPORTED_PACK_PREFIX})
    importer = start_command(cluster, "import", *flags, write_shuffled_file(tmp_path / "input", ONE_ROW), **options)
    cluster.page_store.wait_for_injections(1)
    importer.kill()

    os.mkfifo(tmp_path / "pipe")
    importer = start_command(cluster, "import", *flags, tmp_path / "pipe", **options)
    wait_until(lambda: "resuming import 1" in importer.read_log(), "the import is found open")
    cluster.page_store.set_faults()
    wait_until(lambda: read_tables(client), "the first commit takes effect")
    client.write("ROW.PUT", "t", "key", "later")
    write_shuffled_file(tmp_path / "pipe", {b"t": {b"key": b"corrected"}})
    assert importer.wait_for_exit() == 1
    assert "import 1 is committed at or before position" in importer.read_log().splitlines()[-1]
    assert read_tables(client) == {b"t": {b"key": b"later"}}


@pytest.mark.log_nodes
@pytest.mark.parametrize(("flags", "expected_output"), [([], "imported 1 rows in 1 tables at "), (["--stage"], "1\n")])
def test_an_import_killed_before_its_report_repeats_the_report(
    cluster, tmp_path, start_redirected, flags, expected_output
):
    client = cluster.start_primary().connect()
    arguments = ["import", *flags, "--resume-dir", tmp_path / "state", write_shuffled_file(tmp_path / "input", ONE_ROW)]
    read_descriptor, write_descriptor = os.pipe2(os.O_NONBLOCK)
    with os.fdopen(read_descriptor, "rb"), os.fdopen(write_descriptor, "wb", buffering=0) as full_pipe:
        while full_pipe.write(bytes(4096)):
            pass
        os.set_blocking(write_descriptor, True)
        importer = start_redirected(*arguments, stdout=full_pipe)
        wait_until(lambda: client.read("TABLE.LIST").position >= 2, "the import is committed or staged")
        time.sleep(0.5)  # For the importer to reach the write to `full_pipe`. An earlier kill has the same result.
        importer.kill()
        importer.wait()
    assert run_successfully(cluster, *arguments).startswith(expected_output)


@pytest.mark.log_nodes
def test_an_unwritable_standard_output_fails_only_a_staged_import(cluster, tmp_path, start_redirected):
    client = cluster.start_primary().connect()
    path = write_shuffled_file(tmp_path / "input", ONE_ROW)
    with Path("/dev/full").open("wb") as output:
        assert_failure(start_redirected("import", "--stage", path, stdout=output), "No space left")
        assert run_command(cluster, "import", commit=1).returncode == 1
        importer = start_redirected("import", path, stdout=output)
    assert "imported 1 rows" in importer.communicate(timeout=TIMEOUT_S)[1]
    assert (importer.returncode, read_tables(client)) == (0, ONE_ROW)


@pytest.mark.log_nodes
def test_a_repeated_commit_prints_no_counts_that_it_does_not_know(cluster, tmp_path):
    cluster.start_primary(**SHORT_RETENTION)
    run_successfully(cluster, "import", write_shuffled_file(tmp_path / "input", ONE_ROW), stage=True)
    contents_key = max(cluster.store.list_objects("packs/"))
    run_successfully(cluster, "import", commit=1)
    wait_until(lambda: contents_key not in cluster.store.list_objects("packs/"), "the list of tables is collected")
    assert run_successfully(cluster, "import", commit=1).startswith("imported the staged tables at ")


@pytest.mark.log_nodes
def test_abort_continues_after_a_committed_import(cluster, tmp_path):
    cluster.start_primary()
    for name in [b"a", b"b"]:
        run_successfully(cluster, "import", write_shuffled_file(tmp_path / "input", {name: {b"k": b"v"}}), stage=True)
    run_successfully(cluster, "import", commit=1)
    assert "import 1 is already committed" in run_command(cluster, "import", "--abort", 1, 2).stderr
    assert run_command(cluster, "import", commit=2).returncode == 1


@pytest.mark.log_nodes
def test_an_empty_assignment_does_not_consume_the_next_argument(cluster):
    write_tables(cluster.start_primary().connect(), ONE_ROW)
    result = run_command(cluster, "export", "--prefix=", "--format=csv")
    assert (result.returncode, "--prefix: no value follows" in result.stderr) == (2, True), result.stderr
    assert "value" in run_successfully(cluster, "export", "--prefix", "")


@pytest.mark.log_nodes
def test_one_signal_ends_an_export_that_is_blocked_on_a_pipe(cluster, start_redirected):
    write_tables(cluster.start_primary().connect(), generate_tables("t", [2000]))
    exporter = start_redirected("export", stdout=subprocess.PIPE)
    assert select.select([exporter.stdout], [], [], TIMEOUT_S)[0]
    exporter.send_signal(signal.SIGTERM)
    exporter.wait(TIMEOUT_S)
    assert_failure(exporter, "interrupted")


@pytest.mark.log_nodes
def test_one_signal_ends_an_import_of_a_fifo_without_a_writer(cluster, tmp_path):
    cluster.start_primary()
    os.mkfifo(tmp_path / "pipe")
    importer = start_command(cluster, "import", tmp_path / "pipe")
    wait_until(lambda: "began import" in importer.read_log(), "the import opens its input")
    assert importer.stop() == 1
    assert "interrupted" in importer.read_log()


@pytest.mark.log_nodes
@pytest.mark.parametrize(("command", "redirection"), [("export", ">&-"), ("import", "<&-")])
def test_a_closed_standard_stream_fails_the_transfer(cluster, command, redirection):
    write_tables(cluster.start_primary().connect(), ONE_ROW)
    result = run_program("sh", "-c", f'exec "$@" {redirection}', "sh", *format_command(cluster, command))
    assert (result.returncode, "Bad file descriptor" in result.stderr) == (1, True), result.stderr
