"""Copied prefixes and reused addresses: no process may act on another database's primary."""

import json
import threading
import time
from contextlib import contextmanager, suppress

import botocore.exceptions
import pytest

import fstore
from harness.store import BUCKET, PREFIX, format_store_url
from harness.transfer import (
    IMPORTED_PACK_PREFIX,
    SHORT_RETENTION,
    read_tables,
    run_command,
    run_successfully,
    start_command,
    write_shuffled_file,
    write_tables,
)
from harness.waiting import wait_until

ORIGINAL = {b"table": {b"key": b"original"}}
IMPORTED = {b"table": {b"key": b"imported"}}


def format_url(cluster, prefix):
    return format_store_url(cluster.store_port).removesuffix(PREFIX) + prefix


def copy_prefix(cluster, target="staging"):
    """Returns the URL of the copy. The root comes first, so that the objects which it names are listed."""
    cluster.store.copy_objects(["root"], target)
    cluster.store.copy_objects(cluster.store.list_objects().keys() - {"root"}, target)
    return format_url(cluster, target)


def start_original(cluster, **options):
    """Returns a primary whose store does not change until its next write."""
    primary = cluster.start_primary(**options)
    primary.wait_for_checkpoint(write_tables(primary.connect(), ORIGINAL))
    return primary


def replace_primary(cluster, primary, store_url):
    """Kills `primary`, and starts the primary of `store_url` on its address."""
    primary.kill()
    node = cluster.spawn_node("primary", store=store_url, listen=primary.address)
    node.port, node.address = primary.port, primary.address
    node.wait_until_primary()
    return node


@pytest.fixture(params=["copy", "new database"])
def create_other_store(request, cluster):
    return lambda: copy_prefix(cluster) if request.param == "copy" else format_url(cluster, "other")


@pytest.fixture
def import_file(tmp_path):
    return write_shuffled_file(tmp_path / "rows.jsonl", IMPORTED)


@contextmanager
def replicate_prefix(cluster):
    """Copies each new object within milliseconds, and yields the URL of the replica."""
    is_stopped = threading.Event()

    def copy_new_objects():
        copied_keys = set()
        while not is_stopped.wait(0.002):
            with suppress(botocore.exceptions.ClientError):  # A listed object has been deleted.
                keys = set(cluster.store.list_objects())
                cluster.store.copy_objects([*sorted(keys - copied_keys), "root"], "staging")
                copied_keys = keys

    url = copy_prefix(cluster)
    thread = threading.Thread(target=copy_new_objects)
    thread.start()
    try:
        yield url
    finally:
        is_stopped.set()
        thread.join()


def test_import_into_a_copy_leaves_the_original_alone(cluster, import_file):
    primary = start_original(cluster)
    copy_url = copy_prefix(cluster)
    result = run_command(cluster, "import", import_file, store=copy_url, replace=True, retry_timeout="1s")
    assert read_tables(primary.connect()) == ORIGINAL
    assert result.returncode == 1
    assert "uses another store" in result.stderr

    copy = cluster.start_primary(store=copy_url)
    run_successfully(cluster, "import", import_file, store=copy_url, replace=True)
    assert (read_tables(primary.connect()), read_tables(copy.connect())) == (ORIGINAL, IMPORTED)


@pytest.mark.page_store
def test_import_into_a_replicated_prefix_leaves_the_original_alone(cluster, import_file):
    primary = start_original(cluster)
    with replicate_prefix(cluster) as replica_url:
        # Replication then wins the race against the importer's reads.
        rule = {"fault": "stall", "delay_ms": 200, "methods": ["GET"], "key_contains": f"{BUCKET}/staging/"}
        cluster.page_store.set_faults(rule)
        result = run_command(cluster, "import", import_file, store=replica_url, replace=True, retry_timeout="1s")
    assert read_tables(primary.connect()) == ORIGINAL
    assert result.returncode == 1


@pytest.mark.page_store
def test_follower_of_a_replicated_prefix_does_not_follow_the_original(cluster):
    primary = start_original(cluster)
    with replicate_prefix(cluster) as replica_url:
        rule = {"fault": "stall", "delay_ms": 500, "methods": ["GET"], "key_contains": f"{BUCKET}/staging/challenges/"}
        cluster.page_store.set_faults(rule)
        follower = cluster.start_follower(store=replica_url)
        wait_until(
            lambda: "uses another store" in follower.read_log() or primary.has_info(connected_followers=1),
            "the follower has accepted or rejected the primary",
        )
    primary.connect().write("ROW.PUT", "table", "key", "not replicated")
    assert read_tables(follower.connect()) == ORIGINAL


def test_primary_attaches_only_packs_that_are_in_its_store(cluster, import_file):
    primary = start_original(cluster)
    import_id = run_successfully(cluster, "import", import_file, stage=True).strip()
    cluster.store.delete_object(min(cluster.store.list_objects(f"packs/{2**31 + int(import_id)}/")))
    result = run_command(cluster, "import", commit=import_id, replace=True)
    assert read_tables(primary.connect()) == ORIGINAL
    assert result.returncode == 1
    assert "are not in the primary's store" in result.stderr


def test_import_does_not_resume_the_import_of_the_same_id_in_a_copy(cluster, import_file, tmp_path):
    start_original(cluster)
    copy_url = copy_prefix(cluster)
    bad_file = tmp_path / "bad.jsonl"
    bad_file.write_text("not JSON\n")
    assert run_command(cluster, "import", bad_file, resume_dir=tmp_path / "state").returncode == 1

    cluster.nodes[0].kill()
    copy = cluster.start_primary(store=copy_url)
    staged_file = write_shuffled_file(tmp_path / "staged.jsonl", {b"staged": {b"key": b"value"}})
    staged_id = run_successfully(cluster, "import", staged_file, store=copy_url, stage=True).strip()
    run_successfully(cluster, "import", import_file, store=copy_url, replace=True, resume_dir=tmp_path / "state")
    run_successfully(cluster, "import", store=copy_url, commit=staged_id)
    assert read_tables(copy.connect()) == IMPORTED | {b"staged": {b"key": b"value"}}


@pytest.mark.page_store
@pytest.mark.parametrize("fault", ["late_put", "corrupt_body"])
def test_resumed_import_does_not_take_its_own_token_for_that_of_a_copy(cluster, import_file, tmp_path, fault):
    """It would leave the first import open, and its objects in the store, for the hour of its lease."""
    primary = start_original(cluster, **SHORT_RETENTION)
    options = {"replace": True, "resume_dir": tmp_path / "state"}
    rule = {"fault": fault, "key_contains": IMPORTED_PACK_PREFIX}
    if fault == "late_put":
        cluster.page_store.set_faults(rule | {"delay_ms": 3000, "hang": True})
        importer = start_command(cluster, "import", import_file, **options)
        cluster.page_store.wait_for_injections(1)
        importer.kill()
        cluster.page_store.set_faults()
        application_time = time.monotonic() + 3.5
        run_successfully(cluster, "import", import_file, **options)
        time.sleep(max(application_time - time.monotonic(), 0))
    else:
        (bad_file := tmp_path / "bad.jsonl").write_text("not JSON\n")
        assert run_command(cluster, "import", bad_file, **options).returncode == 1
        cluster.page_store.set_faults(rule)
        importer = start_command(cluster, "import", import_file, **options)
        cluster.page_store.wait_for_injections(1)
        cluster.page_store.set_faults()
        assert importer.wait_for_exit() == 0
    client = primary.connect()
    assert read_tables(client) == IMPORTED
    client.write("TABLE.DROP", "table")
    wait_until(lambda: not cluster.store.list_objects(IMPORTED_PACK_PREFIX), "the imports' objects are collected")


def test_challenge_writes_nothing_into_a_prefix_without_a_database(cluster):
    """The nodes of an earlier cluster challenge whoever has their peers' addresses now."""
    cluster.start_store()
    follower = cluster.spawn_node("follower")
    wait_until(follower.get_info, "the follower listens")
    assert follower.connect().call("IDENTIFY", 0) == [2, 0]
    assert not cluster.store.list_objects()
    cluster.start_primary()
    follower.wait_until_serving()
    assert follower.connect().call("IDENTIFY", 0)[0] == 0


def test_primary_on_a_copy_is_independent(cluster):
    primary = start_original(cluster)
    copy = cluster.spawn_node("primary", store=copy_prefix(cluster))
    copy.wait_until_serving()
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "table", "key", "later"))
    assert read_tables(copy.connect()) == ORIGINAL
    copy.wait_until_primary()
    copy.connect().write("ROW.PUT", "table", "key", "of the copy")
    assert primary.connect().read_latest("ROW.GET", "table", "key") == b"later"
    assert primary.has_info(role="primary", term=1)


def test_follower_of_a_copy_neither_follows_nor_names_the_original(cluster):
    primary = start_original(cluster)
    follower = cluster.start_follower(store=copy_prefix(cluster))
    assert "primary=unknown" in follower.connect().expect_error("READONLY", "ROW.PUT", "table", "key", "v").text
    primary.wait_for_checkpoint(primary.connect().write("ROW.PUT", "table", "key", "later"))
    assert read_tables(follower.connect()) == ORIGINAL
    assert follower.has_info(primary_address="")
    assert primary.has_info(connected_followers=0)


def test_status_of_a_copy_does_not_show_the_original(cluster):
    primary, follower = start_original(cluster), cluster.start_follower()
    primary.wait_for_info(connected_followers=1)
    copy_url = copy_prefix(cluster)
    for options, addresses in [({}, [primary]), ({"node": follower.address}, [primary, follower])]:
        result = run_command(cluster, "status", store=copy_url, json=True, **options)
        report = json.loads(result.stdout)
        assert report["health"] == "no_primary"
        nodes = [(node["address"], node["state"], node["position"]) for node in report["nodes"]]
        assert nodes == [(node.address, "foreign", None) for node in addresses]


def test_bench_does_not_take_the_primary_from_a_copy(cluster):
    primary = start_original(cluster)
    position = primary.get_info()["applied_position"]
    options = {
        "followers": primary.address,
        "merchants": 4,
        "data_size": "1MiB",
        "load_only": True,
        "setup_timeout": "1s",
    }
    result = run_command(cluster, "bench", store=copy_prefix(cluster), **options)
    assert primary.has_info(applied_position=position)
    assert "uses another store" in result.stderr


@pytest.mark.parametrize("other_write_count", [0, 30])
def test_export_does_not_use_the_database_that_got_the_address(cluster, create_other_store, other_write_count):
    primary = cluster.start_primary(checkpoint_interval="1h")
    client = primary.connect()
    client.write("TABLE.CREATE", "table")
    other_url = create_other_store()
    for key in range(20):
        client.write("ROW.PUT", "table", key, "value")
        if key == 9:
            run_successfully(cluster, "export")  # Causes a checkpoint.
    other_client = replace_primary(cluster, primary, other_url).connect()
    for index in range(other_write_count):
        other_client.write("TABLE.CREATE", f"other{index}")
    result = run_command(cluster, "export", retry_timeout="1s")
    assert (result.returncode, result.stdout) == (1, "")
    assert "has no running primary" in result.stderr

    cluster.start_primary()
    assert len(run_successfully(cluster, "export").splitlines()) == 20


def test_followers_do_not_send_writers_to_the_database_that_got_the_address(cluster, create_other_store):
    primary, follower = start_original(cluster), cluster.start_follower()
    with fstore.Client([follower.address], retry_timeout=1) as client:
        session = client.create_session()
        session.put("table", "key", "original")
        other = replace_primary(cluster, primary, create_other_store())
        other.connect().call("TABLE.CREATE", "table")
        position = other.connect().write("ROW.PUT", "table", "key", "other")
        assert "primary=unknown" in follower.connect().expect_error("READONLY", "ROW.PUT", "table", "key", "v").text
        with pytest.raises(fstore.UnavailableError):
            session.put("table", "key", "misdirected")
        assert other.has_info(applied_position=position)
        assert read_tables(follower.connect()) == ORIGINAL

        successor = cluster.start_primary()
        follower.wait_for_info(primary_address=successor.address)
        session.put("table", "key", "again")


def test_python_client_does_not_read_from_another_database_at_a_listed_address(cluster):
    primary, follower = start_original(cluster), cluster.start_follower()
    with fstore.Client([primary.address, follower.address], retry_timeout=1) as client:
        assert client.create_session().get("table", "key") == b"original"
        other = replace_primary(cluster, primary, format_url(cluster, "other"))
        write_tables(other.connect(), {b"table": {b"key": b"other"}})
        follower.kill()
        with pytest.raises(fstore.UnavailableError, match="serves database"):
            client.create_session().get("table", "key")


@pytest.mark.released
def test_primary_that_cannot_answer_a_challenge_is_not_trusted(cluster, binary, first_release_binary, import_file):
    cluster.start_store()
    cluster.binary = first_release_binary
    start_original(cluster)
    cluster.binary = binary
    follower = cluster.start_follower(promotable=True)
    wait_until(
        lambda: "it runs a version of fstore before 0.5.0" in follower.read_log(), "the follower names the cause"
    )
    reader = follower.connect()
    assert "primary=unknown " in reader.expect_error("READONLY", "ROW.PUT", "table", "key", "v").text
    assert run_command(cluster, "import", import_file, replace=True, retry_timeout="1s").returncode == 1
    assert run_command(cluster, "export", retry_timeout="1s").returncode == 1
    upgrade = run_command(cluster, "upgrade", node=follower.address)
    assert (upgrade.returncode, "has stored format 1" in upgrade.stderr) == (1, True)
    assert read_tables(reader) == ORIGINAL
    assert follower.has_info(role="follower", term=1)


@pytest.mark.page_store
@pytest.mark.parametrize("command", ["primary", "follower"], ids=["responder", "challenger"])
def test_false_not_found_of_a_challenge_does_not_make_the_primary_foreign(cluster, command):
    primary = cluster.start_primary()
    cluster.page_store.set_faults(
        {
            "fault": "status",
            "status": 404,
            "code": "NoSuchKey",
            "methods": ["GET"],
            "key_contains": "challenges/",
            "count": 1,
        }
    )
    node = cluster.spawn_node(command, **({"failover_timeout": "1h"} if command == "primary" else {}))
    cluster.page_store.wait_for_injections(1)
    node.wait_for_info(role="follower", primary_address=primary.address)
    assert "uses another store" not in node.read_log()
    assert primary.get_info()["term"] == 1
