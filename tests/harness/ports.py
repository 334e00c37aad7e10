import os
import socket
from contextlib import ExitStack

LOOPBACK = "127.0.0.1"
# Below the kernel's ephemeral range, so that no outgoing connection takes the port of a node that is restarting.
FIRST_PORT = int(os.environ.get("TEST_FIRST_PORT", "23000"))
PORT_RANGE = range(FIRST_PORT, FIRST_PORT + 1000)


def reserve_ports(resources: ExitStack, port_count: int = 1) -> int:
    """Returns the first of `port_count` consecutive free ports, which no other test gets until `resources` closes."""
    candidates = PORT_RANGE[: len(PORT_RANGE) - port_count + 1]
    for index in range(len(candidates)):
        first_port = candidates[(os.getpid() * 61 + index) % len(candidates)]
        with ExitStack() as locks:
            try:
                for port in range(first_port, first_port + port_count):
                    # An abstract socket name is a lock between processes that the kernel releases on exit.
                    locks.enter_context(socket.socket(socket.AF_UNIX)).bind(f"\0fstore-test-port-{port}")
                    socket.create_server((LOOPBACK, port)).close()
            except OSError:
                continue
            resources.push(locks.pop_all())
            return first_port
    raise RuntimeError(f"no {port_count} consecutive free ports in {PORT_RANGE}")


def format_address(port: int) -> str:
    return f"{LOOPBACK}:{port}"


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((LOOPBACK, port)) == 0
