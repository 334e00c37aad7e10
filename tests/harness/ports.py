import os
import socket
from contextlib import ExitStack
from pathlib import Path

LOOPBACK = "127.0.0.1"
# Below the kernel's ephemeral range, so that no outgoing connection takes the port of a node that is restarting.
FIRST_PORT = int(os.environ.get("TEST_FIRST_PORT", "23000"))
PORT_RANGE = range(FIRST_PORT, FIRST_PORT + 1000)
# States in /proc/net/tcp.
TCP_FIN_WAIT_1 = "04"
TCP_CLOSE_WAIT = "08"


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


def list_half_closed_client_ports(server_port: int) -> set[int]:
    """Returns the client's port of each connection to `server_port` that only the client has closed."""
    server_suffix = f":{server_port:04X}"
    client_addresses = []
    for line in Path("/proc/net/tcp").read_text().splitlines()[1:]:
        _, local_address, remote_address, state, _ = line.split(maxsplit=4)
        if state == TCP_CLOSE_WAIT and local_address.endswith(server_suffix):
            client_addresses.append(remote_address)
        elif state == TCP_FIN_WAIT_1 and remote_address.endswith(server_suffix):  # The FIN is behind unsent data.
            client_addresses.append(local_address)
    return {int(address.partition(":")[2], 16) for address in client_addresses}
