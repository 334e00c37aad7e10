"""Databases that earlier versions stored must open whole, and stay writable."""

import json

import pytest

from fixtures.contents import describe_rows
from harness.client import LATEST
from harness.erasure import MarkerSearch
from harness.process import run_program
from harness.releases import FIXTURES_DIRECTORY, start_released_primary, upload_fixture
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, run_command, run_successfully, write_shuffled_file

# Each released stored format has at least one fixture.
pytestmark = pytest.mark.parametrize(
    "version", ["format-1", "format-2", "format-3", "release-0.3.0", "format-4", "release-0.4.0", "format-5"]
)
MARKER = b"Zq7xK9vW2mJ4pR8tYb5N"


def read_contents(version):
    return json.loads((FIXTURES_DIRECTORY / version / "contents.json").read_text())


def check_contents(node, contents):
    """Scans and gets take different paths through a page, so every row is read both ways."""
    client = node.connect()
    names = client.read("TABLE.LIST", *LATEST).result
    assert [name.hex() for name in names] == list(contents["tables"])
    for name in names:
        fields = client.read("ROW.SCAN", name, "LIMIT", 100_000).result
        assert describe_rows(zip(fields[::2], fields[1::2], strict=True)) == contents["tables"][name.hex()], name
        assert [reply[2] for reply in client.call_pipelined(["ROW.GET", name, key] for key in fields[::2])] == fields[
            1::2
        ]
    for name, key in contents.get("expiring_rows", []):
        assert client.read("ROW.TTL", bytes.fromhex(name), bytes.fromhex(key)).result > 0
    for position in contents.get("skipped_positions", []):
        client.expect_error("DIVERGED", "TABLE.LIST", "AFTER", position)
    for name, key in contents["deleted_rows"]:
        assert client.read("ROW.GET", bytes.fromhex(name), bytes.fromhex(key)).result is None


def verify_store(cluster):
    result = run_program(cluster.binary, "inspect", "--store", format_store_url(cluster.store_port), "--verify")
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.sanitizer
def test_stored_database_opens_whole(cluster, version):
    contents = read_contents(version)
    upload_fixture(cluster, version)
    verify_store(cluster)
    follower = cluster.start_follower()
    info = follower.get_info()
    assert info["checkpoint_position"] < info["applied_position"] == contents["position"]
    check_contents(follower, contents)

    contents.pop("expiring_rows", None)  # The following writes remove their deadlines.

    # A new primary checkpoints the log tail, and merges rewritten rows into the stored pages.
    primary = cluster.start_primary()
    assert primary.has_info(stored_format=5)
    writer = primary.connect()
    for name in map(bytes.fromhex, contents["tables"]):
        if fields := writer.read("ROW.SCAN", name, "LIMIT", 500, *LATEST).result:
            position = writer.write("ROW.PUT", name, *fields)
    follower.wait_for_checkpoint(position)
    for node in [follower, cluster.start_follower()]:
        check_contents(node, contents)
    verify_store(cluster)

    if past := contents.get("past"):
        run_successfully(cluster, "restore", position=past["position"], replace=True)
        check_contents(follower, past | {"deleted_rows": []})


@pytest.mark.released
def test_tools_read_and_copy_a_stored_database_but_write_no_old_format(cluster, request, tmp_path, version):
    upload_fixture(cluster, version)
    # It keeps the format, and replaces the address in the root, to which the tools connect.
    binary = request.getfixturevalue("released_binary" if version == "format-5" else "format_4_binary")
    primary = start_released_primary(cluster, binary)
    # Otherwise the root of its first checkpoint could arrive after its exit.
    primary.wait_for_checkpoint(primary.get_info()["applied_position"])
    assert primary.stop() == 0
    objects, root = cluster.store.list_objects("packs/"), cluster.store.get_object("root")
    run_successfully(cluster, "history")
    url = format_store_url(cluster.store_port) + "-copy"
    run_successfully(cluster, "copy", to=url)
    copy = cluster.start_primary(store=url)
    assert copy.has_info(stored_format=5)
    check_contents(copy, read_contents(version))
    if version != "format-5":
        path = write_shuffled_file(tmp_path / "input.jsonl", {b"new": {b"key": b"value"}})
        for command in [
            ["import", path],
            ["restore", "--position=1"],
            ["purge"],
            *([] if version in {"format-4", "release-0.4.0"} else [["history", "--keep=1s"], ["upgrade"]]),
        ]:
            result = run_command(cluster, *command)
            assert (result.returncode, "which this version only reads" in result.stderr) == (1, True), result.stderr
    assert (cluster.store.list_objects("packs/"), cluster.store.get_object("root")) == (objects, root)


def test_stored_database_is_raised_to_the_newest_format_and_takes_a_history_and_a_purge(cluster, version):
    upload_fixture(cluster, version)
    # The purge would wait for the disks of the nodes in these objects.
    for key in cluster.store.list_objects("nodes") | cluster.store.list_objects("backup-nodes"):
        cluster.store.delete_object(key)
    primary = cluster.start_primary(**SHORT_RETENTION)
    run_successfully(cluster, "history", keep="1h")
    client = primary.connect()
    client.write("TABLE.CREATE", "customers")
    position = client.write("ROW.PUT", "customers", "key", MARKER)
    primary.wait_for_checkpoint(position)
    assert "already has stored format 5" in run_successfully(cluster, "upgrade")
    client.write("TABLE.DROP", "customers")
    assert MARKER.decode() in run_successfully(cluster, "export", prefix="customers", position=position)

    assert MarkerSearch(MARKER).search_store(cluster.store)
    run_successfully(cluster, "history", keep=0)
    assert "the store no longer holds the purged rows" in run_successfully(cluster, "purge", forget="unrecorded")
    assert not MarkerSearch(MARKER).search_store(cluster.store)
    check_contents(cluster.start_follower(), read_contents(version))
    verify_store(cluster)
