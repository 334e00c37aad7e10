"""A repeated `fstore copy` finds and replaces the damaged packs of earlier runs."""

import re

import pytest

from harness.request_gate import GateRequestHandler, start_request_gate
from harness.store import BUCKET, PREFIX, format_store_url
from harness.transfer import run_command, run_successfully, write_tables

pytestmark = pytest.mark.page_store

PACK_COUNT = 4
MARKER = b"customer-4711"


class RecordingHandler(GateRequestHandler):
    def do_GET(self):  # noqa: N802
        if "/packs/" in self.path and "Range" not in self.headers:
            self.server.read_paths.append(self.path)
        self.forward_request()


def update_backup(cluster, **options):
    """Returns the numbers of read, unread and replaced packs."""
    options.setdefault("to", format_store_url(cluster.store_port))
    output = run_successfully(cluster, "copy", store=format_store_url(cluster.store_port) + "-source", **options)
    counts = re.findall(r"verified (\d+) packs by reading them and (\d+) by size and ETag; replaced (\d+)", output)
    return [int(count) for line in counts for count in line]


@pytest.fixture
def pack_keys(cluster):
    """Makes a backup under the store's default prefix."""
    primary = cluster.start_primary(store=format_store_url(cluster.store_port) + "-source")
    for index in range(PACK_COUNT):
        primary.wait_for_checkpoint(write_tables(primary.connect(), {b"t%d" % index: {b"key": MARKER}}))
    update_backup(cluster)
    keys = sorted(cluster.store.list_objects("packs/"))
    assert len(keys) == PACK_COUNT
    return keys


@pytest.mark.parametrize("list_state", ["intact", "missing", "damaged"])
def test_overwritten_packs_are_replaced_by_the_next_run(cluster, pack_keys, list_state):
    for key in pack_keys[:2]:
        cluster.store.put_object(key, cluster.store.get_object(key).replace(b"4711", b"4712"))
    for key in cluster.store.list_objects("checkpoints/"):
        if key.endswith(".verified") and list_state == "missing":
            cluster.store.delete_object(key)
        elif key.endswith(".verified") and list_state == "damaged":
            cluster.store.put_object(key, b"damaged")
    counts = update_backup(cluster)
    run_successfully(cluster, "inspect", verify=True)
    assert counts == ([3, 1, 2] if list_state == "intact" else [4, 0, 2])


def test_runs_read_the_unchanged_packs_in_rotation(cluster, pack_keys):
    gate = start_request_gate(cluster)
    gate.RequestHandlerClass, gate.read_paths = RecordingHandler, []
    for _ in pack_keys:
        assert update_backup(cluster, to=format_store_url(gate.port)) == [1, PACK_COUNT - 1, 0]
    assert len(gate.read_paths) == len(set(gate.read_paths)) == PACK_COUNT
    assert update_backup(cluster, verify_percent=50) == [2, 2, 0]
    assert update_backup(cluster, verify_all=True) == [PACK_COUNT, 0, 0]


def test_run_fails_if_the_source_cannot_repair_the_backup(cluster, pack_keys):
    cluster.store.put_object(pack_keys[0], cluster.store.get_object(pack_keys[0]).replace(b"4711", b"4712"))
    directory, name = pack_keys[0].rsplit("/", 1)
    listing = cluster.store._s3.list_objects_v2(Bucket=BUCKET, Prefix=f"{PREFIX}-source/{directory}/")
    [source_key] = [entry["Key"] for entry in listing["Contents"] if entry["Key"].endswith(name[-16:])]
    cluster.store._s3.put_object(Bucket=BUCKET, Key=source_key, Body=cluster.store.get_object(pack_keys[0]))
    url = format_store_url(cluster.store_port)
    result = run_command(cluster, "copy", store=url + "-source", to=url, retry_timeout="3s")
    assert result.returncode == 1
    assert "of the source" in result.stderr
