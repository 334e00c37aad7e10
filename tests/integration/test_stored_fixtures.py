"""Databases that earlier versions stored must open whole, and stay writable."""

import json
from pathlib import Path

import pytest

from fixtures.contents import describe_rows
from harness.client import LATEST
from harness.process import run_program
from harness.store import format_store_url
from harness.transfer import run_successfully

FIXTURES_DIRECTORY = Path(__file__).parents[1] / "fixtures"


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
    for name, key in contents["deleted_rows"]:
        assert client.read("ROW.GET", bytes.fromhex(name), bytes.fromhex(key)).result is None


def verify_store(cluster):
    result = run_program(cluster.binary, "inspect", "--store", format_store_url(cluster.store_port), "--verify")
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.mark.sanitizer
@pytest.mark.parametrize("version", ["format-1", "format-2", "format-3", "release-0.3.0", "format-4"])
def test_stored_database_opens_whole(cluster, version):
    contents = json.loads((FIXTURES_DIRECTORY / version / "contents.json").read_text())
    objects_directory = FIXTURES_DIRECTORY / version / "objects"
    store = cluster.start_store()
    for path in filter(Path.is_file, objects_directory.rglob("*")):
        store.put_object(path.relative_to(objects_directory).as_posix(), path.read_bytes())
    verify_store(cluster)
    follower = cluster.start_follower()
    info = follower.get_info()
    assert info["checkpoint_position"] < info["applied_position"] == contents["position"]
    check_contents(follower, contents)

    # A new primary checkpoints the log tail, and merges rewritten rows into the stored pages.
    primary = cluster.start_primary()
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
