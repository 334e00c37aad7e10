import os
import socket
import subprocess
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


def list_half_closed_client_ports(server_port: int) -> set[int]:
    """Returns the client's port of each connection to `server_port` that only the client has closed."""
    # ss filters in the kernel. Beside other tests, /proc/net/tcp has 80,000 lines and takes 0.25 s to read.
    command = ["ss", "--no-header", "--tcp", "--numeric", "state", "close-wait", "state", "fin-wait-1"]
    client_ports = set()
    for line in subprocess.check_output(command, text=True).splitlines():
        state, _, _, *addresses = line.split()
        local_port, remote_port = (int(address.rpartition(":")[2]) for address in addresses[:2])
        if state == "CLOSE-WAIT" and local_port == server_port:
            client_ports.add(remote_port)
        elif state == "FIN-WAIT-1" and remote_port == server_port:  # The FIN is behind unsent data.
            client_ports.add(local_port)
    return client_ports
