"""One log node as a process. tests/quorum has the protocol, with power losses."""

import random
import resource
import tempfile
import urllib.request
from contextlib import closing

import pytest

from harness.client import get_error_code
from harness.log_node import GenerationClient, MessageType, wait_for_log_node
from harness.ports import format_address
from harness.process import run_program
from harness.security import SecureCluster, wait_for_log
from harness.waiting import wait_until


@pytest.mark.sanitizer
def test_acknowledged_batches_survive_a_kill_and_are_erased_by_a_trim(cluster, tmp_path):
    node = cluster.start_log_node(data_dir=tmp_path / "new" / "log")
    generator = random.Random(1)
    batches = [b"secret" + generator.randbytes(size) for size in (0, 100, 4096, 20 << 20, 5000)]
    generation = GenerationClient(node.connect())
    generation.create_generation()
    for index, batch in enumerate(batches):
        generation.append_batch(index, batch)

    node.restart()
    generation = GenerationClient(wait_for_log_node(node).connect())
    assert generation.send_request(MessageType.PROBE) == ("restarted", 0, 5, [])
    stored_batches = []
    while further_batches := generation.send_request(MessageType.READ, len(stored_batches)).batches:
        stored_batches += further_batches
    assert stored_batches == batches

    assert generation.send_request(MessageType.TRIM, 5) == ("restarted", 5, 5, [])
    assert b"secret" not in (tmp_path / "new" / "log" / "fstore-log").read_bytes()
    assert node.stop() == 0


def test_full_file_system_delays_a_batch_and_is_reported(cluster):
    address = format_address(cluster.reserve_ports())
    node = cluster.start_log_node(metrics_listen=address)
    limits = resource.prlimit(node.popen.pid, resource.RLIMIT_FSIZE, (20 << 20, resource.RLIM_INFINITY))
    generation = GenerationClient(node.connect())
    generation.create_generation()
    generation.send_batch(0, bytes(24 << 20))

    def read_metrics():
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/metrics") as response:
            return response.read().decode()

    wait_until(lambda: "fstore_log_node_full 1\n" in read_metrics(), "the log node is full")
    assert generation.send_request(MessageType.PROBE) == ("open", 0, 0, [])
    resource.prlimit(node.popen.pid, resource.RLIMIT_FSIZE, limits)
    assert generation.receive_state().end_index == 1
    assert "fstore_log_node_full 0\n" in read_metrics()


@pytest.mark.sanitizer
def test_requests_need_tls_and_the_right_to_replicate(cluster):
    with closing(SecureCluster(cluster)) as secure:
        path, key_path = secure.certificate
        node = cluster.spawn_log_node(users_file=secure.users_path, tls_cert=path, tls_key=key_path)
        wait_for_log(node, "serving disk")
        assert get_error_code(secure.connect(node.port).call("REPLICATE")) == "NOAUTH"
        assert get_error_code(secure.connect(node.port).call("AUTH", "node", "wrong")) == "WRONGPASS"
        assert get_error_code(secure.connect(node.port, "admin").call("REPLICATE")) == "NOPERM"
        generation = GenerationClient(secure.connect(node.port, "node"))
        generation.create_generation()
        generation.append_batch(0, b"row")
        assert get_error_code(secure.connect(node.port, "shop1").call("INFO")) == "NOPERM"
        assert secure.get_info(node)["generation0"].endswith("status=open,first_index=0,end_index=1")

        secure.set_rights("node", "monitor")
        secure.set_rights("admin", "replicate")
        wait_until(lambda: secure.connect(node.port, "admin").call("REPLICATE") == "OK", "the users are reloaded")
        with pytest.raises(OSError, match=r"closed|EOF|reset"):
            generation.send_request(MessageType.DELETE)
        assert GenerationClient(secure.connect(node.port, "admin")).send_request(MessageType.READ).batches == [b"row"]


def test_directory_has_one_owner(cluster, tmp_path):
    cluster.start_log_node(data_dir=tmp_path / "log")
    second = cluster.spawn_log_node(data_dir=tmp_path / "log")
    assert second.wait_for_exit() == 1
    assert "another log node uses" in second.read_log()


def test_client_commands_name_the_mistake(cluster):
    node = cluster.start_log_node()
    assert "this is a log node" in node.connect().call("ROW.GET", "orders", "1").text


def test_wildcard_address_needs_users(cluster, tmp_path):
    address = f"0.0.0.0:{cluster.reserve_ports()}"
    result = run_program(cluster.binary, "log-node", "--listen", address, "--data-dir", tmp_path)
    assert result.returncode == 1
    assert "--users-file" in result.stderr


@pytest.mark.sanitizer
def test_frames_are_written_where_asynchronous_writes_are_refused(cluster):
    """A tmpfs rejects RWF_NOWAIT."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        node = cluster.start_log_node(data_dir=directory)
        batches = [b"first", b"second"]
        generation = GenerationClient(node.connect())
        generation.create_generation()
        for index, batch in enumerate(batches):
            generation.append_batch(index, batch)
        node.restart()
        generation = GenerationClient(wait_for_log_node(node).connect())
        assert generation.send_request(MessageType.READ, 0).batches == batches
        assert node.stop() == 0
