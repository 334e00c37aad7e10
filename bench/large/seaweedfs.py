"""Runs one machine's part of a SeaweedFS cluster without replication. Its internal ports accept anyone."""

import time
from contextlib import ExitStack, closing
from functools import partial
from http.client import HTTPConnection

from bench.fleet.machine import is_listening
from bench.machine import WAIT_TIMEOUT_S
from bench.settings import Options
from harness.ports import LOOPBACK
from harness.process import Process
from harness.store import BUCKET
from harness.waiting import wait_until

from .layout import MASTER_MACHINE, Layout

# Offsets of Layout.get_port(). The next port is that of gRPC.
GATEWAY_OFFSET, SERVER_OFFSET = 0, 2
FILER_OFFSET, FILER_VOLUME_OFFSET = -4, -2  # On the master's machine.


def get_address(layout: Layout, offset: int) -> str:
    """Returns that of the master or the filer, in the form HOST:PORT.GRPC_PORT."""
    port = layout.get_port(MASTER_MACHINE, offset)
    return f"{layout.get_host(MASTER_MACHINE)}:{port}.{port + 1}"


def create_bucket(layout: Layout) -> bool:
    address = layout.get_host(MASTER_MACHINE), layout.get_port(MASTER_MACHINE, FILER_OFFSET)
    with closing(HTTPConnection(*address)) as connection:
        connection.request("POST", f"/buckets/{BUCKET}/")
        return connection.getresponse().status in (201, 409)


def create_volumes(layout: Layout, data_center: str, count: int) -> bool:
    """Volumes that the master creates on demand come late, so writes go to other machines and exceed the size limit."""
    address = layout.get_host(MASTER_MACHINE), layout.get_port(MASTER_MACHINE, SERVER_OFFSET)
    with closing(HTTPConnection(*address)) as connection:
        connection.request("GET", f"/vol/grow?collection={BUCKET}&dataCenter={data_center}&count={count}")
        return connection.getresponse().status == 200


def run_seaweedfs(layout: Layout) -> None:
    """Returns only by an exception, such as that of SIGTERM."""
    arguments, sizes = layout.arguments, layout.sizes
    directory = layout.directory / "seaweedfs"
    directory.mkdir(parents=True, exist_ok=True)
    processes: list[Process] = []

    def start_server(command: str, offset: int, options: Options) -> None:
        port, host = (
            layout.get_port(layout.index, offset),
            LOOPBACK if command == "s3" else layout.get_host(layout.index),
        )
        addresses: Options = {"ip.bind": host} if command == "s3" else {"ip": host, "ip.bind": arguments.listen_host}
        words = [
            f"-{name}={value}" for name, value in (options | addresses | {"port": port, "port.grpc": port + 1}).items()
        ]
        log_path = layout.directory / f"seaweedfs-{command}.log"
        process = Process([arguments.weed, "-logtostderr", command, *words], log_path)
        processes.append(stack.enter_context(closing(process)))

        def is_serving() -> bool:
            process.assert_running()
            return is_listening(f"{host}:{port}")

        wait_until(is_serving, f"weed {command} listens", WAIT_TIMEOUT_S)

    master, zone = get_address(layout, SERVER_OFFSET), {}
    with ExitStack() as stack:
        if layout.index == MASTER_MACHINE:
            options: Options = {"mdir": directory, "volumeSizeLimitMB": sizes.volume_mib}
            start_server("master", SERVER_OFFSET, options | {"peers": "none", "telemetry": "false"})
            options = {"master": master, "defaultStoreDir": directory, "localSocket": directory / "filer.sock"}
            start_server("filer", FILER_OFFSET, options)
            wait_until(lambda: create_bucket(layout), "the bucket is created")
            # The filer's own log needs volumes outside the bucket's collection.
            start_server("volume", FILER_VOLUME_OFFSET, {"master": master, "dir": directory, "max": 7})
        elif layout.index in layout.machines["storage"]:
            # A gateway prefers the volumes of its own data center, so an import does not cross the network.
            zone = {"dataCenter": f"machine-{layout.index}"}
            volume_count, is_new = sizes.disk_mib // sizes.volume_mib, not any(directory.glob("*.dat"))
            start_server("volume", SERVER_OFFSET, {"master": master, "dir": directory, "max": volume_count} | zone)
            if is_new:
                create = partial(create_volumes, layout, zone["dataCenter"], volume_count)
                wait_until(create, "the volumes are created", WAIT_TIMEOUT_S)
        # The gateway takes its one user from the AWS credentials of build_environment().
        options = {"filer": get_address(layout, FILER_OFFSET), "port.iceberg": 0}
        start_server("s3", GATEWAY_OFFSET, options | zone | {"localSocket": directory / "s3.sock"})
        print("ready", flush=True)
        while True:
            time.sleep(1)
            for process in processes:
                process.assert_running()
