"""A purge reports an erasure only if no version of any object has the row."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from harness.cluster import Cluster
from harness.request_gate import GateRequestHandler, start_request_gate
from harness.requirements import require_program
from harness.store import BUCKET, PREFIX, format_store_url
from harness.transfer import SHORT_RETENTION, read_objects, replace_objects, run_command, run_successfully
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

MARKER = b"purged-customer-4711"
ERASED = "the store no longer holds the purged rows"
ROLLBACK_DELAY_S = 10  # See docs/stores.md#deletions.


class DenyingHandler(GateRequestHandler):
    def forward_unless_denied(self):
        if self.server.denied_parameter in self.path:
            self.send_error(403)
        else:
            self.forward_request()

    do_GET = do_DELETE = forward_unless_denied  # noqa: N815


def set_versioning(cluster, status):
    cluster.store._s3.put_bucket_versioning(Bucket=BUCKET, VersioningConfiguration={"Status": status})


@pytest.fixture
def cluster(binary, tmp_path):
    require_program("minio")
    with closing(Cluster(binary, tmp_path, "minio")) as minio_cluster:
        minio_cluster.start_store()
        set_versioning(minio_cluster, "Enabled")
        yield minio_cluster


def list_versions(cluster, prefix):
    pages = cluster.store._s3.get_paginator("list_object_versions").paginate(Bucket=BUCKET, Prefix=prefix)
    return [
        {"Key": entry["Key"], "VersionId": entry["VersionId"]} for page in pages for entry in page.get("Versions", [])
    ]


def search_versions(cluster, prefix=PREFIX):
    s3 = cluster.store._s3
    keys = []
    for version in list_versions(cluster, prefix + "/"):
        try:
            if MARKER in s3.get_object(Bucket=BUCKET, **version)["Body"].read():
                keys.append(version["Key"])
        except s3.exceptions.ClientError:
            assert version["VersionId"] == "null"  # The garbage collector has deleted it since the listing.
    return keys


def write_row(cluster, window="0s"):
    primary = cluster.start_primary(create_history=window, **SHORT_RETENTION)
    client = primary.connect()
    client.write("TABLE.CREATE", "t", MARKER)
    primary.wait_for_checkpoint(client.write("ROW.PUT", "t", "1", MARKER, "2", "other"))
    return client


def delete_row(client):
    client.write("ROW.DEL", "t", "1")
    client.write("TABLE.DROP", MARKER)


@pytest.mark.parametrize("status", ["Enabled", "Suspended"])
def test_purge_deletes_old_versions(cluster, status):
    delete_row(write_row(cluster))
    set_versioning(cluster, status)
    assert search_versions(cluster)
    assert ERASED in run_successfully(cluster, "purge")
    assert search_versions(cluster) == []
    run_successfully(cluster, "inspect", verify=True)


def test_purge_is_incomplete_without_each_right(cluster):
    delete_row(write_row(cluster))
    gate = start_request_gate(cluster)
    gate.RequestHandlerClass = DenyingHandler
    actions = {
        "versioning=": "GetBucketVersioning",
        "versions=": "ListBucketVersions",
        "versionId=": "DeleteObjectVersion",
    }
    for parameter, action in actions.items():
        gate.denied_parameter = parameter
        result = run_command(cluster, "purge", store=format_store_url(gate.port))
        assert result.returncode == 3
        assert f"s3:{action}" in result.stdout
        assert ERASED not in result.stdout
    run_successfully(cluster, "purge", versions_only=True)
    assert search_versions(cluster) == []


def test_purge_is_incomplete_until_the_versions_of_the_history_are_deleted(cluster):
    delete_row(write_row(cluster, "1h"))
    for options in [{}, {"versions_only": True}]:
        result = run_command(cluster, "purge", **options)
        assert result.returncode == 3
        assert "repeat with --versions-only" in result.stdout
    run_successfully(cluster, "history", keep="2s")
    wait_until(lambda: ERASED in run_command(cluster, "purge", versions_only=True).stdout, "the history has expired")
    assert search_versions(cluster) == []


def test_old_versions_of_a_backup_are_deleted_only_on_request(cluster):
    client = write_row(cluster)
    url = format_store_url(cluster.store_port) + "-backup"
    run_successfully(cluster, "copy", to=url)
    delete_row(client)
    run_successfully(cluster, "purge")
    assert "--versions-only" in run_successfully(cluster, "copy", to=url)
    assert search_versions(cluster, PREFIX + "-backup")
    run_successfully(cluster, "purge", store=url, versions_only=True)
    assert search_versions(cluster, PREFIX + "-backup") == []
    run_successfully(cluster, "inspect", store=url, verify=True)
    run_successfully(cluster, "copy", to=url)


def test_purge_follows_listing_pages_and_spares_the_versions_of_needed_objects(cluster):
    write_row(cluster)
    assert cluster.nodes[0].stop() == 0
    pack_key = max(cluster.store.list_objects("packs/"))
    cluster.store.put_object("packs/notes", b"of another program")
    for key in [pack_key, "packs/notes"]:
        cluster.store.delete_object(key)
    key_namespace = cluster.store.get_key_namespace()
    with ThreadPoolExecutor(8) as executor:
        keys = [f"hot-sets/{key_namespace}{index % 150:016x}" for index in range(1050)]
        list(executor.map(lambda key: cluster.store.put_object(key, b"keys"), keys))
    run_successfully(cluster, "purge", versions_only=True)
    assert len(list_versions(cluster, f"{PREFIX}/hot-sets/{key_namespace}00000000")) == 150
    for key in [pack_key, "packs/notes"]:
        assert list_versions(cluster, f"{PREFIX}/{key}")


def test_purge_deletes_the_versions_of_a_discarded_history(cluster):
    """Both histories have a term 2, and so the same names. The discarded one has the longer log."""
    write_row(cluster)
    primary = cluster.nodes[0]
    assert primary.stop() == 0
    objects = read_objects(cluster)
    primary.restart()
    primary.wait_until_primary()
    client = primary.connect()
    for index in range(40):
        position = client.write("ROW.PUT", "t", "1", MARKER, "2", index)
        if index % 10 == 9:
            primary.wait_for_checkpoint(position)
    assert primary.stop() == 0
    time.sleep(ROLLBACK_DELAY_S)
    replace_objects(cluster, objects)

    primary.restart()
    primary.wait_until_primary()
    delete_row(primary.connect())
    assert ERASED in run_successfully(cluster, "purge")
    assert search_versions(cluster) == []
    run_successfully(cluster, "inspect", verify=True)


def test_purge_spares_the_versions_of_a_damaged_pack_and_of_a_lost_last_segment(cluster):
    write_row(cluster)
    assert cluster.nodes[0].stop() == 0
    primary = cluster.start_primary(checkpoint_interval="1h")
    client = primary.connect()
    for index in range(5):
        client.write("ROW.PUT", "t", index, MARKER)
    primary.kill()
    pack_key, segment_key = max(cluster.store.list_objects("packs/")), max(cluster.store.list_objects("log/"))
    cluster.store.put_object(pack_key, b"damaged")
    cluster.store.delete_object(segment_key)

    result = run_command(cluster, "purge", versions_only=True)
    assert (result.returncode, segment_key in result.stdout) == (3, True), result
    assert len(list_versions(cluster, f"{PREFIX}/{pack_key}")) >= 2
    assert list_versions(cluster, f"{PREFIX}/{segment_key}")


def test_caches_only_deletes_the_version_of_a_late_object(cluster):
    client = write_row(cluster)
    old_keys = set(cluster.store.list_objects("packs/"))
    delete_row(client)
    run_successfully(cluster, "purge")
    purged_key = max(old_keys - set(cluster.store.list_objects("packs/")))
    cluster.store.put_object(purged_key, MARKER)
    cluster.store.delete_object(purged_key)
    run_successfully(cluster, "purge", caches_only=True)
    assert search_versions(cluster) == []
