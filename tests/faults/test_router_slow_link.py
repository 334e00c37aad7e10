"""Replies that queue on a slow link from a node arrive without a silence, so the router requires no proof."""

import socket
import threading
import time
from contextlib import suppress

from harness.client import ErrorReply, encode_command
from harness.ports import LOOPBACK, format_address
from harness.router import spawn_router

READ_COUNT = 1000
MAX_STALENESS_MS = 500
OLD_VALUE = bytes(4000)


def start_paced_proxy(cluster, port, target_port, delay_s):
    """Forwards at most 16 KiB per `delay_s` on each connection."""
    listener = socket.create_server((LOOPBACK, port))
    cluster.add_cleanup(listener.close)
    cluster.add_cleanup(lambda: listener.shutdown(socket.SHUT_RDWR))

    def forward_bytes(source, target):
        with suppress(OSError), source:
            while data := source.recv(16384):
                target.sendall(data)
                time.sleep(delay_s)

    def accept_connections():
        with suppress(OSError):
            while True:
                sockets = listener.accept()[0], socket.create_connection((LOOPBACK, target_port))
                for pair in (sockets, sockets[::-1]):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def test_routed_replies_meet_max_staleness_on_a_slow_link(cluster):
    proxy_port = cluster.reserve_ports()
    primary = cluster.start_primary(advertise=format_address(proxy_port))
    start_paced_proxy(cluster, proxy_port, primary.port, delay_s=0.015)
    writer = primary.connect()
    writer.write("TABLE.CREATE", "t")
    writer.write("ROW.PUT", "t", "key", OLD_VALUE)
    router = spawn_router(cluster, [format_address(proxy_port)])
    router.wait_for_info(has_primary=1, healthy_nodes=1)
    reader = router.connect()
    reader.read_latest("ROW.GET", "t", "key")
    reader.socket.sendall(encode_command(["ROW.GET", "t", "key", "MAXSTALE", MAX_STALENESS_MS]) * READ_COUNT)
    reader.receive()
    write_times = []

    def write_new_value():
        writer.write("ROW.PUT", "t", "key", "new")
        write_times.append(time.monotonic())

    timer = threading.Timer(0.2, write_new_value)
    timer.start()
    last_old_reply_time = 0
    for _ in range(READ_COUNT - 1):
        reply = reader.receive()
        if not isinstance(reply, ErrorReply) and reply[2] == OLD_VALUE:
            last_old_reply_time = time.monotonic()
    timer.join()
    staleness_ms = 1000 * (last_old_reply_time - write_times[0])
    assert staleness_ms < 2 * MAX_STALENESS_MS
