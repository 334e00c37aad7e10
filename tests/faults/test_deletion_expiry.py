"""A late DELETE has no effect, and no wrong clock makes the store refuse the timely ones."""

import re
import time
from contextlib import closing

import pytest

from harness.clock import preload_clock_library
from harness.cluster import Cluster
from harness.request_gate import GateRequestHandler, SkewedDateHandler, start_request_gate
from harness.requirements import require_program
from harness.store import format_store_url
from harness.transfer import SHORT_RETENTION, read_objects, read_tables, replace_objects, run_successfully, write_tables
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

TABLES = {b"table": {b"key": b"value"}}
ROLLBACK_DELAY_S = 10  # From docs/stores.md.


class HeaderSignatureOnlyHandler(GateRequestHandler):
    def do_DELETE(self):  # noqa: N802
        if "X-Amz-Signature" in self.path:
            self.send_error(403)
        else:
            self.forward_request()


class SlowRootHandler(GateRequestHandler):
    def do_GET(self):  # noqa: N802
        if self.path.endswith("/root"):
            time.sleep(self.server.root_delay_s)
        self.forward_request()

    def do_DELETE(self):  # noqa: N802
        self.server.lifetimes_s += [int(value) for value in re.findall(r"X-Amz-Expires=(\d+)", self.path)]
        self.forward_request()


def start_primary_behind_gate(cluster, handler=SkewedDateHandler, date_offset_s=0):
    cluster.start_store()
    gate = start_request_gate(cluster)
    gate.RequestHandlerClass, gate.date_offset_s = handler, date_offset_s
    primary = cluster.start_primary(store=format_store_url(gate.port), create_history="0s", **SHORT_RETENTION)
    primary.wait_for_checkpoint(write_tables(primary.connect(), TABLES))
    return gate, primary


def assert_late_deletion_has_no_effect(cluster, gate, primary, delay_s=ROLLBACK_DELAY_S):
    objects = read_objects(cluster)
    gate.hold_from("DELETE", "/packs/")
    primary.connect().write("TABLE.DROP", "table")
    gate.wait_until_holding()
    primary.kill()

    time.sleep(delay_s)
    replace_objects(cluster, objects)
    run_successfully(cluster, "inspect", verify=True)
    gate.release_requests()
    run_successfully(cluster, "inspect", verify=True)
    assert read_tables(cluster.start_follower().connect()) == TABLES


def assert_garbage_is_collected(cluster, primary):
    assert cluster.store.list_objects("packs/")
    primary.connect().write("TABLE.DROP", "table")
    wait_until(lambda: not cluster.store.list_objects("packs/"), "the packs are deleted")


@pytest.mark.parametrize(("node_offset_s", "date_offset_s"), [(600, 0), (0, 600)])
def test_late_deletion_has_no_effect_after_a_rollback(cluster, tmp_path, node_offset_s, date_offset_s):
    preload_clock_library(cluster, tmp_path)(node_offset_s)
    assert_late_deletion_has_no_effect(cluster, *start_primary_behind_gate(cluster, date_offset_s=date_offset_s))


# Not strict: the DELETE expires if the rollback is slow.
@pytest.mark.xfail(raises=AssertionError, reason="the DELETE has not expired yet", strict=False)
def test_late_deletion_has_no_effect_after_an_immediate_rollback(cluster):
    assert_late_deletion_has_no_effect(cluster, *start_primary_behind_gate(cluster), delay_s=0)


def test_late_unsigned_deletion_has_no_effect_after_a_rollback(cluster):
    cluster.node_environment = {"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}
    assert_late_deletion_has_no_effect(cluster, *start_primary_behind_gate(cluster))


def test_late_deletion_has_no_effect_after_a_rollback_of_minio(binary, tmp_path):
    require_program("minio")
    with closing(Cluster(binary, tmp_path, "minio")) as cluster:
        assert_late_deletion_has_no_effect(cluster, *start_primary_behind_gate(cluster))


@pytest.mark.log_nodes
@pytest.mark.parametrize(("node_offset_s", "date_offset_s"), [(-600, 0), (0, -600), (-30, -30), (600, 600)])
def test_wrong_clock_does_not_stop_garbage_collection(cluster, tmp_path, node_offset_s, date_offset_s):
    preload_clock_library(cluster, tmp_path)(node_offset_s)
    _, primary = start_primary_behind_gate(cluster, date_offset_s=date_offset_s)
    assert_garbage_is_collected(cluster, primary)
    assert "refused a presigned DELETE" not in primary.read_log()


@pytest.mark.log_nodes
def test_garbage_is_collected_on_a_store_that_denies_presigned_requests(cluster):
    _, primary = start_primary_behind_gate(cluster, HeaderSignatureOnlyHandler)
    assert_garbage_is_collected(cluster, primary)
    assert primary.read_log().count("refused a presigned DELETE") == 1


def test_slow_reads_of_the_root_do_not_prolong_a_deletion(cluster):
    cluster.start_store()
    gate = start_request_gate(cluster)
    gate.RequestHandlerClass, gate.root_delay_s, gate.lifetimes_s = SlowRootHandler, 1, []
    primary = cluster.start_primary(store=format_store_url(gate.port), create_history="0s", **SHORT_RETENTION)
    primary.wait_for_checkpoint(write_tables(primary.connect(), TABLES))
    assert_garbage_is_collected(cluster, primary)
    assert max(gate.lifetimes_s) <= 5
