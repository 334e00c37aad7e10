"""The number and placement of reader threads, and connections that move between them."""

import ctypes
import os
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from harness.client import WAIT
from harness.cluster import Node
from harness.cpus import use_cpus
from harness.security import format_user_line
from harness.waiting import wait_until

PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
WAIT_FOR_THREADS = 0x40000000  # __WALL


def list_reader_threads(node: Node) -> list[int]:
    tasks = Path(f"/proc/{node.popen.pid}/task").iterdir()
    return [int(task.name) for task in tasks if (task / "comm").read_text().startswith("reader-")]


@contextmanager
def stop_thread(thread_id: int) -> Iterator[None]:
    """Stops one thread of a child process, while it sleeps."""
    libc = ctypes.CDLL(None, use_errno=True)
    wait_until(lambda: "State:\tS" in Path(f"/proc/{thread_id}/status").read_text(), "the thread sleeps")
    if libc.ptrace(PTRACE_SEIZE, thread_id, None, None) != 0:
        pytest.skip(f"ptrace failed: {os.strerror(ctypes.get_errno())}")
    assert libc.ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
    os.waitpid(thread_id, WAIT_FOR_THREADS)
    try:
        yield
    finally:
        assert libc.ptrace(PTRACE_DETACH, thread_id, None, None) == 0


@pytest.mark.sanitizer
def test_blocked_reader_stops_neither_its_clients_nor_adoption(secure):
    secure.user_lines["shop"] = format_user_line("shop", "read=shop*")
    secure.write_users_file()
    primary = secure.start_primary()
    follower = secure.start_follower()
    with ExitStack() as stack:
        writer = stack.enter_context(secure.connect(primary.port, "admin"))
        writer.write("TABLE.CREATE", "shop", "other")
        clients = [stack.enter_context(secure.connect(follower.port, "shop")) for _ in range(8)]
        client_ids = [client.call("CLIENT", "ID") for client in clients]
        for thread_id in list_reader_threads(follower):
            with stop_thread(thread_id):
                position = writer.write("ROW.PUT", "shop", "key", thread_id)
                for client in clients:
                    assert client.read("ROW.GET", "shop", "key", "AFTER", position, *WAIT).result == b"%d" % thread_id
                    client.expect_error("NOPERM", "ROW.GET", "other", "key")
                secure.wait_for_info(follower, checkpoint_position=position)  # On a new connection.
        assert [client.call("CLIENT", "ID") for client in clients] == client_ids
        assert secure.get_info(follower)["connections_stolen_total"] >= len(clients)


def test_each_usable_cpu_has_one_reader(cluster):
    cpus = sorted(os.sched_getaffinity(0))[-2:]
    cluster.start_store()
    cluster.default_node_options = {"memory_cache": "64MiB"}
    with use_cpus(cpus):
        primary = cluster.start_primary()
        follower = cluster.start_follower(threads=len(cpus) + 1)
    assert sorted(sorted(os.sched_getaffinity(thread)) for thread in list_reader_threads(primary)) == [
        [cpu] for cpu in cpus
    ]
    assert all(os.sched_getaffinity(thread) == set(cpus) for thread in list_reader_threads(follower))
