"""One ignored condition of a PUT, as on MinIO, loses no acknowledged write."""

import threading
import time
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler

import pytest

from harness.client import get_error_code
from harness.repair import (
    BACKUP_MARKER_SUFFIX,
    SEAL_BYTES,
    assert_primary_refuses_to_start,
    damage_object,
    delete_log_without_backup,
)
from harness.request_gate import RequestGate
from harness.store import BUCKET, PREFIX, format_store_url
from harness.transfer import SHORT_RETENTION, read_objects, replace_objects, run_successfully, start_command
from harness.waiting import TIMEOUT_S, wait_until

pytestmark = pytest.mark.page_store

ROW_COUNT = 10


class DelayingGate(RequestGate):
    """Delays the first PUT that `is_selected` accepts, and resets the requests that `is_refused` accepts."""

    def __init__(self, cluster) -> None:
        super().__init__(cluster.reserve_ports(), cluster.store_port)
        cluster.add_cleanup(self.close)
        self.url = format_store_url(self.port)
        self.is_selected: Callable[[str, int], bool] = lambda key, size: False
        self.is_refused: Callable[[str, str], bool] = lambda method, key: False
        self.delayed_key = None
        self._cluster = cluster
        self._delayed_request = None
        self._released = threading.Event()
        self._completed = threading.Event()
        cluster.add_cleanup(self._released.set)

    def admit_request(self, request: BaseHTTPRequestHandler) -> None:
        key = request.path.removeprefix(f"/{BUCKET}/{PREFIX}/")
        size = int(request.headers.get("Content-Length", 0))
        if request.command == "PUT" and self.delayed_key is None and self.is_selected(key, size):
            self._delayed_request, self.delayed_key = request, key
            self._released.wait()
        elif self.is_refused(request.command, key):
            raise ConnectionResetError

    def complete_request(self, request: BaseHTTPRequestHandler) -> None:
        if request is self._delayed_request:
            self._completed.set()

    def wait_until_delayed(self) -> None:
        wait_until(lambda: self.delayed_key, "the PUT is delayed")

    def apply_without_condition(self) -> None:
        fault = "ignore_if_match" if self.delayed_key == "root" else "ignore_if_none_match"
        self._cluster.page_store.set_faults({"fault": fault, "key_contains": f"/{self.delayed_key}", "count": 1})
        self._released.set()
        assert self._completed.wait(TIMEOUT_S)


@pytest.fixture
def gate(cluster):
    cluster.uses_log_nodes = False
    cluster.start_store()
    return DelayingGate(cluster)


def stop_nodes(cluster):
    """Some of them may have exited, because the root was rolled back."""
    for node in cluster.nodes:
        node.popen.kill()
        node.wait_for_exit()


def write_rows(primary):
    client = primary.connect()
    for index in range(ROW_COUNT):
        client.write("ROW.PUT", "t", index, "value")


def count_rows_after_restart(cluster):
    stop_nodes(cluster)
    return cluster.start_primary().connect().read_latest("ROW.COUNT", "t")


def count_generations(primary):
    return primary.read_log().count("writes commit on the log nodes")


@pytest.mark.parametrize("evidence", ["log_nodes", "backup"])
def test_late_tool_update_does_not_hide_a_new_generation(cluster, gate, evidence):
    primary = cluster.start_primary(store=gate.url)
    log_nodes = cluster.enable_log_nodes()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    for node in log_nodes[:2]:
        node.kill()
    wait_until(lambda: "writes commit in the store" in primary.read_log(), "writes commit in the store")
    tool_gate = DelayingGate(cluster)
    tool_gate.is_selected = lambda key, size: key == "root"
    tool_gate.is_refused = lambda method, key: tool_gate.delayed_key is not None
    tool = start_command(cluster, "history", keep="48h", store=tool_gate.url)
    tool_gate.wait_until_delayed()
    refused_prefixes = ("log/", "history/") if evidence == "log_nodes" else ("log/",)
    gate.is_refused = lambda method, key: method == "PUT" and key.startswith(refused_prefixes)
    backups = cluster.store.list_objects("history/").keys()
    generation_count = count_generations(primary)
    for node in log_nodes[:2]:
        node.restart()
    wait_until(lambda: count_generations(primary) > generation_count, "writes commit on the log nodes")
    write_rows(primary)
    if evidence == "backup":
        wait_until(lambda: cluster.store.list_objects("history/").keys() - backups, "the root has a backup")
    primary.kill()
    tool.kill()
    tool_gate.apply_without_condition()

    if evidence == "backup":
        for node in log_nodes:
            node.kill()
        primary = cluster.spawn_node("primary")
        wait_until(lambda: "too few log nodes" in primary.read_log(), "the node waits for the log nodes")
        for node in log_nodes:
            node.restart()
    assert count_rows_after_restart(cluster) == ROW_COUNT


def test_late_root_update_does_not_hide_the_first_generation(cluster, gate):
    primary = cluster.start_primary(store=gate.url)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    outdated_root = cluster.store.get_object("root")
    gate.is_refused = lambda method, key: method == "PUT" and key.startswith(("log/", "history/"))
    cluster.enable_log_nodes()
    write_rows(primary)
    primary.kill()
    cluster.store.put_object("root", outdated_root)
    assert count_rows_after_restart(cluster) == ROW_COUNT


@pytest.mark.parametrize("is_first_of_term", [False, True])
def test_late_checkpoint_update_does_not_hide_a_concurrent_switch(cluster, gate, is_first_of_term):
    primary = cluster.start_primary(store=gate.url)
    addresses = [cluster.start_log_node().address for _ in range(3)]
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    if is_first_of_term:
        primary.kill()
        manifest_keys = []

        def is_first_checkpoint_update(key, size):
            if key.startswith("checkpoints/0000000002/") and key.endswith(".manifest"):
                manifest_keys.append(key)
            return key == "root" and bool(manifest_keys)

        gate.is_selected = is_first_checkpoint_update
        primary = cluster.start_primary(store=gate.url)
    else:
        gate.is_selected = lambda key, size: key == "root"
    primary.connect().write("TABLE.CREATE", "other")
    gate.wait_until_delayed()
    result = cluster.run_log_command(nodes=",".join(addresses))
    assert result.returncode == 0, result.stderr

    def has_backup_of_generation():
        bodies = [cluster.store.find_object(key) or b"" for key in cluster.store.list_objects("history/")]
        return any(body.count(addresses[0].encode()) > 1 for body in bodies)  # The settings have the address too.

    wait_until(has_backup_of_generation, "a backup of the root names the generation")
    wait_until(lambda: count_generations(primary) > 0, "writes commit on the log nodes")
    gate.is_refused = lambda method, key: method == "PUT" and key.startswith("log/")
    write_rows(primary)
    primary.kill()
    gate.apply_without_condition()

    assert count_rows_after_restart(cluster) == ROW_COUNT


def test_late_tool_update_does_not_hide_a_switch_to_the_store(cluster):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary(checkpoint_interval="1h", create_history="0s")
    log_nodes = cluster.enable_log_nodes()
    primary.connect().write_to_store("TABLE.CREATE", "t")
    tool_gate = DelayingGate(cluster)
    tool_gate.is_selected = lambda key, size: key == "root"
    tool_gate.is_refused = lambda method, key: tool_gate.delayed_key is not None
    tool = start_command(cluster, "history", keep="48h", store=tool_gate.url)
    tool_gate.wait_until_delayed()
    for node in log_nodes:
        node.kill()
    wait_until(lambda: "writes commit in the store" in primary.read_log(), "writes commit in the store")
    root = cluster.store.get_object("root")
    wait_until(
        lambda: root in map(cluster.store.find_object, cluster.store.list_objects("history/")), "the root has a backup"
    )
    write_rows(primary)
    primary.kill()
    tool.kill()
    tool_gate.apply_without_condition()

    assert count_rows_after_restart(cluster) == ROW_COUNT


@pytest.mark.parametrize("is_repaired", [False, True])
def test_late_switch_of_a_former_primary_does_not_replace_the_successors_window(cluster, is_repaired):
    cluster.uses_log_nodes = False
    primary = cluster.start_primary()
    addresses = [cluster.start_log_node().address for _ in range(3)]
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    primary.kill()
    # The store is rolled back, so that term 2 switches in one history and publishes a checkpoint in the other.
    objects = read_objects(cluster)
    primary = cluster.start_primary(checkpoint_interval="1h")
    assert cluster.run_log_command(nodes=",".join(addresses)).returncode == 0
    primary.kill()
    late_root = cluster.store.get_object("root")
    replace_objects(cluster, objects)
    primary = cluster.start_primary()
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "other"))
    primary.kill()
    successor = cluster.start_primary(checkpoint_interval="1h")
    successor.kill()
    run_successfully(cluster, "history", keep="7d")
    cluster.store.put_object("root", late_root)
    if is_repaired:
        run_successfully(cluster, "repair", apply=True)
    else:
        # A node exits once it has restored the backup, because it has read the later generation.
        node = cluster.spawn_node("primary")
        node.wait_for_exit()
        assert "taking over" not in node.read_log()

    assert cluster.start_primary().get_info()["history_window_ms"] == 7 * 86_400_000


def test_deposed_primary_commits_nothing_on_a_new_generation(cluster, gate):
    deposed = cluster.start_primary(store=gate.url, use_proxies=True, checkpoint_interval="1h")
    log_nodes = cluster.enable_log_nodes()
    client = deposed.connect()
    client.write_to_store("TABLE.CREATE", "t")
    gate.is_selected = lambda key, size: key == "root"
    gate.is_refused = lambda method, key: gate.delayed_key is not None and key == "root"
    log_nodes[2].restart()
    gate.wait_until_delayed()
    deposed.pause()  # It would otherwise abandon the delayed attempt.
    successor = cluster.start_primary(checkpoint_interval="1h")
    write_rows(successor)
    successor.kill()
    gate.apply_without_condition()
    gate.is_refused = lambda method, key: False
    deposed.resume()

    wait_until(lambda: not deposed.is_running() or "after an overlap" in deposed.read_log(), "the switch ends")
    assert "after an overlap" not in deposed.read_log()
    assert "another node has sealed that term" in deposed.read_log()
    assert count_rows_after_restart(cluster) == ROW_COUNT


@pytest.mark.parametrize("successor_state", ["sealed", "written", "checkpointed"])
def test_late_seal_does_not_erase_the_segment_in_its_slot(cluster, gate, successor_state):
    primary_gate = DelayingGate(cluster)
    options = {"create_history": "1h", "checkpoint_interval": "1h"}
    primary = cluster.start_primary(store=primary_gate.url, write_timeout="60s", **options)
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    successor = cluster.start_follower(store=gate.url, promotable=True, failover_timeout="60s")
    refused_prefixes = {"sealed": ("packs/", "log/0000000002/"), "written": ("packs/",), "checkpointed": ()}
    gate.is_selected = lambda key, size: key.startswith("log/0000000001/") and size == SEAL_BYTES
    gate.is_refused = lambda method, key: method == "PUT" and key.startswith(refused_prefixes[successor_state])
    refused_keys = set()

    def is_segment_refused(method, key):
        if method == "PUT" and key.startswith("log/0000000001/") and gate.delayed_key is None:
            refused_keys.add(key)
            return True
        return False

    # The segment is stored after the first attempt of the seal, and before the second.
    primary_gate.is_refused = is_segment_refused
    is_refused = gate.is_refused
    gate.is_refused = lambda method, key: (
        is_refused(method, key)
        or (method == "PUT" and key == gate.delayed_key and cluster.store.find_object(key) is None)
    )
    client.send("ROW.PUT", "t", "acknowledged", "value")
    wait_until(lambda: refused_keys, "the segment is in flight")
    successor.connect().send("PROMOTE")
    position = client.receive()
    assert isinstance(position, int), position
    assert refused_keys == {gate.delayed_key}
    if successor_state != "sealed":
        successor.wait_until_primary()
        write_rows(successor)
    if successor_state == "checkpointed":
        successor.wait_for_checkpoint(successor.get_info()["applied_position"])
    stop_nodes(cluster)
    gate.apply_without_condition()
    assert len(cluster.store.get_object(gate.delayed_key)) == SEAL_BYTES

    client = cluster.start_primary().connect()
    assert client.read_latest("ROW.COUNT", "t") == (1 if successor_state == "sealed" else 1 + ROW_COUNT)
    assert "acknowledged" in run_successfully(cluster, "export", position=position)
    assert not get_error_code(client.call("LOG.READ", position - 1, "LIMIT", 1))


@pytest.mark.parametrize("manifest_state", ["damaged", "undeliverable"])
def test_late_backup_marker_does_not_vouch_for_an_outdated_root(cluster, gate, manifest_state):
    gate.is_selected = lambda key, size: key.endswith(BACKUP_MARKER_SUFFIX)
    primary = cluster.start_primary(store=gate.url, create_history="0s", **SHORT_RETENTION)
    gate.wait_until_delayed()
    client = primary.connect()
    primary.wait_for_checkpoint(client.write("TABLE.CREATE", "first"))
    wait_until(lambda: cluster.store.find_object(gate.delayed_key), "the second attempt has stored the marker")
    cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": ".root"})
    outdated_root = cluster.store.get_object("root")
    primary.wait_for_checkpoint(client.write_to_store("TABLE.CREATE", "later"))
    delete_log_without_backup(cluster)
    primary.kill()
    if manifest_state == "undeliverable":
        time.sleep(1)  # The resolution of the store's modification times.
    gate.apply_without_condition()
    assert cluster.store.find_object(gate.delayed_key)
    cluster.store.put_object("root", outdated_root)
    key = max(key for key in cluster.store.list_objects("checkpoints/") if key.endswith(".manifest"))
    if manifest_state == "damaged":
        damage_object(cluster, key)
    else:
        cluster.page_store.set_faults({"fault": "status_503", "methods": ["GET"], "key_contains": key})
    assert_primary_refuses_to_start(cluster)


@pytest.mark.xfail(
    raises=AssertionError, reason="without a backup, only unreachable log nodes know the generation", strict=True
)
def test_hidden_generation_without_a_backup_survives_an_outage_of_the_log_nodes(cluster, gate):
    primary = cluster.start_primary(store=gate.url)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "t"))
    outdated_root = cluster.store.get_object("root")
    gate.is_refused = lambda method, key: method == "PUT" and key.startswith(("log/", "history/", "checkpoints/"))
    log_nodes = cluster.enable_log_nodes()
    write_rows(primary)
    for process in (primary, *log_nodes):
        process.kill()
    cluster.store.put_object("root", outdated_root)
    cluster.start_primary()
    for node in log_nodes:
        node.restart()
    assert count_rows_after_restart(cluster) == ROW_COUNT


# Not strict: the write can time out before it is acknowledged.
@pytest.mark.xfail(raises=AssertionError, reason="two ignored conditions remove both fences of a deposed primary")
def test_write_survives_ignored_conditions_of_both_the_root_and_the_seal(cluster, gate):
    deposed = cluster.start_primary(checkpoint_interval="1h")
    client = deposed.connect()
    client.write("TABLE.CREATE", "t")
    deposed.pause()
    outdated_root = cluster.store.get_object("root")
    gate.is_selected = lambda key, size: key.startswith("log/0000000002/")
    gate.is_refused = lambda method, key: method == "PUT" and gate.delayed_key is not None
    successor = cluster.spawn_node("primary", store=gate.url, checkpoint_interval="1h")
    gate.wait_until_delayed()
    successor.kill()
    cluster.store.put_object("root", outdated_root)
    cluster.page_store.set_faults({"fault": "ignore_if_none_match", "key_contains": "/log/0000000001/"})
    deposed.resume()
    is_acknowledged = isinstance(client.call("ROW.PUT", "t", "key", "value"), int)
    gate.apply_without_condition()  # The slot is empty, so the condition holds.
    assert not is_acknowledged or count_rows_after_restart(cluster) == 1
