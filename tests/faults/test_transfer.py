"""Import and export under kills, failovers, store faults and garbage collection."""

import json
import os
import signal
import time

import pytest

from harness.transfer import (
    IMPORTED_PACK_PREFIX,
    SHORT_RETENTION,
    generate_tables,
    read_tables,
    run_command,
    run_successfully,
    start_command,
    write_shuffled_file,
    write_tables,
)
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

# One thread writes these as three ranges, of about three packs each.
TABLES = generate_tables("t", [20_000, 4000, 2])


@pytest.fixture
def input_path(tmp_path):
    path = write_shuffled_file(tmp_path / "input.jsonl", TABLES)
    yield path
    path.unlink()


def stall_upload(cluster, serial):
    """Stalls one pack of the database's first import."""
    key_namespace = json.loads(run_successfully(cluster, "inspect", json=True))["key_namespace"]
    key = f"packs/{2**31 + 1}/{key_namespace}{serial:016}"
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": key})


def list_imported_packs(cluster):
    return {key for key in cluster.store.list_objects("packs/") if key.startswith(IMPORTED_PACK_PREFIX)}


def wait_for_collection(cluster, primary):
    """Returns once the collector has deleted a pack that the primary wrote after the call."""
    old_packs = set(cluster.store.list_objects("packs/"))
    new_packs = set()

    # One pack may also get live pages of other tables, so this writes packs until one is deleted.
    def write_garbage():
        client.write("TABLE.TRUNCATE", "garbage")
        primary.wait_for_checkpoint(client.write("ROW.PUT", "garbage", "key", "value"))
        packs = {key for key in cluster.store.list_objects("packs/") if not key.startswith(IMPORTED_PACK_PREFIX)}
        new_packs.update(packs - old_packs)
        return new_packs - packs

    with primary.connect() as client:
        client.write("TABLE.CREATE", "garbage")
        wait_until(write_garbage, "a new pack is collected")
        client.write("TABLE.DROP", "garbage")


@pytest.mark.log_nodes
@pytest.mark.parametrize(("serial", "signal_number"), [(0, signal.SIGKILL), (5, signal.SIGKILL), (3, signal.SIGTERM)])
def test_a_killed_import_leaves_nothing(cluster, tmp_path, input_path, serial, signal_number):
    client = cluster.start_primary(**SHORT_RETENTION).connect()
    stall_upload(cluster, serial)
    (tmp_path / "temp").mkdir()
    lease = "2s" if signal_number == signal.SIGKILL else "1h"
    importer = start_command(cluster, "import", input_path, threads=1, lease=lease, temp_dir=tmp_path / "temp")
    cluster.page_store.wait_for_injections(1)
    wait_until(lambda: list_imported_packs(cluster), "some pack is uploaded")
    importer.send_signal(signal_number)
    cluster.page_store.set_faults()
    assert importer.wait_for_exit() != 0
    wait_until(lambda: not list_imported_packs(cluster), "the import's packs are collected")
    assert read_tables(client) == {}
    assert not list((tmp_path / "temp").iterdir())


@pytest.mark.log_nodes
@pytest.mark.parametrize("command", ["import", "export"])
def test_a_command_that_is_retrying_reports_the_interrupt(cluster, input_path, command):
    cluster.start_primary().kill()
    process = start_command(cluster, command, *([input_path] if command == "import" else []))
    wait_until(lambda: "retrying" in process.log_path.read_text(), f"the {command} retries a request")
    process.send_signal(signal.SIGTERM)
    assert process.wait_for_exit() == 1
    assert process.log_path.read_text().endswith("error interrupted\n")


@pytest.mark.log_nodes
@pytest.mark.sanitizer
def test_a_slow_import_survives_collection_and_a_failover(cluster, input_path):
    primary = cluster.start_primary(**SHORT_RETENTION)
    successor = cluster.start_follower(promotable=True, **SHORT_RETENTION)
    stall_upload(cluster, 5)
    importer = start_command(cluster, "import", input_path, threads=1, lease="3s")
    cluster.page_store.wait_for_injections(1)
    lease_end_time = time.monotonic() + 4
    while time.monotonic() < lease_end_time:
        wait_for_collection(cluster, primary)
    primary.kill()
    cluster.page_store.set_faults()
    assert importer.wait_for_exit() == 0
    successor.wait_until_primary()
    client = successor.connect()
    wait_for_collection(cluster, successor)
    assert read_tables(cluster.start_follower().connect()) == TABLES
    client.write("TABLE.DROP", *TABLES)
    wait_until(lambda: not list_imported_packs(cluster), "the dropped tables' packs are collected")


@pytest.mark.log_nodes
def test_an_import_that_outlives_its_lease_fails(cluster, input_path):
    client = cluster.start_primary(**SHORT_RETENTION).connect()
    stall_upload(cluster, 5)
    importer = start_command(cluster, "import", input_path, threads=1, lease="2s")
    cluster.page_store.wait_for_injections(1)
    importer.pause()
    wait_until(lambda: not list_imported_packs(cluster), "the import's packs are collected")
    cluster.page_store.set_faults()
    importer.resume()
    assert importer.wait_for_exit() == 1
    assert "--lease" in importer.read_log()
    assert read_tables(client) == {}
    wait_until(lambda: not list_imported_packs(cluster), "the late packs are collected")


@pytest.mark.log_nodes
@pytest.mark.parametrize("change", ["none", "input", "abort", "torn journal"])
def test_a_killed_import_resumes(cluster, tmp_path, input_path, change):
    primary = cluster.start_primary(**SHORT_RETENTION)
    stall_upload(cluster, 5)
    state_directory = tmp_path / "state"
    importer = start_command(cluster, "import", input_path, threads=1, resume_dir=state_directory)
    cluster.page_store.wait_for_injections(1)
    assert "another import is using" in run_command(cluster, "import", input_path, resume_dir=state_directory).stderr
    importer.kill()
    cluster.page_store.set_faults()
    expected_tables = TABLES
    if change == "input":
        input_path.write_text(input_path.read_text().replace('"t2"', '"t3"'))
        expected_tables = {name.replace(b"t2", b"t3"): rows for name, rows in TABLES.items()}
    elif change == "abort":
        run_successfully(cluster, "import", abort=1)
    elif change == "torn journal":
        with (state_directory / "fstore-import.journal").open("ab") as journal:
            journal.write(b"\x40" + bytes(30))

    result = run_command(cluster, "import", input_path, threads=1, resume_dir=state_directory)
    assert result.returncode == 0, result.stderr
    assert ("ranges are already in the store" in result.stderr) == (change in ["none", "torn journal"])
    assert not list(state_directory.iterdir())
    wait_for_collection(cluster, primary)
    assert read_tables(primary.connect()) == expected_tables


@pytest.mark.log_nodes
def test_an_import_killed_during_its_first_upload_resumes_and_leaves_nothing(cluster, tmp_path):
    """That upload is the token, which an abandoned import would keep for its lease of an hour."""
    client = cluster.start_primary(**SHORT_RETENTION).connect()
    path = write_shuffled_file(tmp_path / "input.jsonl", {b"t": {b"key": b"value"}})
    cluster.page_store.set_faults(
        {"fault": "lose_reply", "hang": True, "methods": ["PUT"], "key_contains": IMPORTED_PACK_PREFIX}
    )
    importer = start_command(cluster, "import", path, resume_dir=tmp_path / "state")
    wait_until(lambda: list_imported_packs(cluster), "the token is stored")
    importer.kill()
    cluster.page_store.set_faults()
    run_successfully(cluster, "import", path, resume_dir=tmp_path / "state")
    client.write("TABLE.DROP", "t")
    wait_until(lambda: not list_imported_packs(cluster), "the import's objects are collected")


@pytest.mark.parametrize("has_lease_ended", [False, True])
def test_a_commit_without_a_reply_is_applied_once(cluster, tmp_path, has_lease_ended):
    """The importer dies while its commit is in flight, and the rerun must not replace the later write."""
    primary = cluster.start_primary()
    client = primary.connect()
    path = write_shuffled_file(tmp_path / "input.jsonl", {b"t": {b"key": b"imported" * 100}})  # Its page compresses.
    options = {"replace": True, "resume_dir": tmp_path / "state", "lease": "5s" if has_lease_ended else "1h"}
    stall_upload(cluster, 0)
    importer = start_command(cluster, "import", path, **options)
    cluster.page_store.wait_for_injections(1)
    client.write("LOG.WAIT", primary.get_info()["applied_position"], "WAIT", 30_000)
    for node in cluster.log_nodes:
        node.pause()
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "log/"})
    cluster.page_store.wait_for_injections(1)
    importer.kill()
    for node in cluster.log_nodes:
        node.resume()
    cluster.page_store.set_faults()
    wait_until(lambda: read_tables(client), "the commit is applied")
    client.write("ROW.PUT", "t", "key", "later")
    if has_lease_ended:
        position = client.write("ROW.PUT", "t", "key", "later")
        wait_until(lambda: primary.get_info()["applied_position"] > position, "the lease's end is logged")
    else:
        other_path = write_shuffled_file(tmp_path / "other.jsonl", {b"t": {b"key": b"other"}})
        assert "is committed" in run_command(cluster, "import", other_path, **options).stderr
        run_successfully(cluster, "import", path, **options)
    result = run_command(cluster, "import", path, **options)
    assert result.returncode == 1
    assert ("may have been committed" if has_lease_ended else "was committed at or before") in result.stderr
    assert read_tables(client) == {b"t": {b"key": b"later"}}


@pytest.mark.log_nodes
def test_store_faults_are_retried(cluster, tmp_path, input_path):
    cluster.start_primary()
    faults = [(fault, "PUT") for fault in ("status_507", "status_503", "lose_reply")]
    faults += [(fault, "GET") for fault in ("truncate_body", "corrupt_body")]
    cluster.page_store.set_faults(
        *({"fault": fault, "methods": [method], "key_contains": "packs/", "count": 2} for fault, method in faults)
    )
    run_successfully(cluster, "import", input_path)
    assert sorted(map(str, map(json.loads, run_successfully(cluster, "export").splitlines()))) == sorted(
        map(str, map(json.loads, input_path.read_text().splitlines()))
    )
    cluster.page_store.wait_for_injections(2)


@pytest.mark.log_nodes
def test_a_slow_export_is_consistent_despite_drops_collection_and_a_failover(cluster, tmp_path):
    primary = cluster.start_primary(**SHORT_RETENTION)
    successor = cluster.start_follower(promotable=True, **SHORT_RETENTION)
    client = primary.connect()
    write_tables(client, TABLES)
    os.mkfifo(tmp_path / "pipe")
    exporter = start_command(cluster, "export", output=tmp_path / "pipe", threads=1, lease="3s")
    with (tmp_path / "pipe").open() as pipe:
        first_line = pipe.readline()
        exported_packs = set(cluster.store.list_objects("packs/"))
        client.write("ROW.PUT", "t2", "key0", "too late")
        client.write("TABLE.DROP", "t0", "t1")
        # Renewals narrow the hold, so that newer garbage is collected meanwhile.
        wait_for_collection(cluster, primary)
        primary.kill()
        successor.wait_until_primary()
        wait_for_collection(cluster, successor)
        (tmp_path / "copy.jsonl").write_text(first_line + pipe.read())
    assert exporter.wait_for_exit() == 0
    client = successor.connect()
    client.write("TABLE.DROP", "t2")
    wait_until(lambda: not exported_packs & set(cluster.store.list_objects("packs/")), "the held packs are collected")
    run_successfully(cluster, "import", tmp_path / "copy.jsonl")
    assert read_tables(client) == TABLES


@pytest.mark.log_nodes
@pytest.mark.parametrize("file_format", ["csv", "jsonl"])
def test_a_killed_export_never_looks_complete(cluster, tmp_path, file_format):
    write_tables(cluster.start_primary().connect(), generate_tables("t", [20_000], value_bytes=4))
    os.mkfifo(tmp_path / "pipe")
    exporter = start_command(cluster, "export", output=tmp_path / "pipe", format=file_format)
    with (tmp_path / "pipe").open() as pipe:
        start = pipe.read(10_000)
        exporter.kill()
        result = run_command(cluster, "import", standard_input=start + pipe.read(), replace=True)
    assert result.returncode == 1
    assert "standard input line" in result.stderr

    directory = tmp_path / "output"
    directory.mkdir()
    (directory / "copy").write_text("the previous copy")
    cluster.page_store.set_faults({"fault": "stall", "methods": ["GET"], "key_contains": "packs/"})
    exporter = start_command(cluster, "export", output=directory / "copy", format=file_format)
    cluster.page_store.wait_for_injections(1)
    exporter.kill()
    assert [path.read_text() for path in directory.iterdir()] == ["the previous copy"]


@pytest.mark.log_nodes
def test_a_forgotten_commit_is_not_reported_as_failed(cluster, tmp_path):
    primary = cluster.start_primary()
    path = write_shuffled_file(tmp_path / "input.jsonl", {b"t": {b"key": b"imported"}})
    import_id = int(run_successfully(cluster, "import", path, stage=True, lease="5s"))
    run_successfully(cluster, "import", commit=import_id)
    position = primary.connect().write("ROW.PUT", "t", "key", "later")
    wait_until(lambda: primary.get_info()["applied_position"] > position, "the lease's end is logged")
    assert "imported or none" in run_command(cluster, "import", commit=import_id).stderr
