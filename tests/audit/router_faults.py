"""The audit of routers and planned switchovers. Each connection goes to one of two routers, or directly to a node."""

import re
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass, replace
from http.client import HTTPConnection

from audit.clients import BANK_GROUP, COUNTER_GROUPS, GROUPS
from audit.faults import RECOVERY_TIMEOUT_S, Audit
from harness.cluster import Cluster, Node
from harness.ports import LOOPBACK, format_address
from harness.proxy import Proxy
from harness.router import spawn_router
from harness.waiting import TIMEOUT_S, wait_until

ROUTER_WEIGHT = 6  # A client chooses each router this many times as often as each node.
COUNTERS = [
    *["reads_hedged_total", "reads_repeated_failure_total", "reads_repeated_order_total", "ejections_total"],
    *["writes_repeated_total", "writes_indeterminate_total"],
]
UNPLANNED_TAKEOVER_MESSAGE = "the primary has not suspended its writes"


@dataclass(frozen=True)
class Router:
    process: Node
    metrics_port: int
    links: dict[Node, Proxy]  # Its seeds. Once one has failed, it reaches that node at its advertised address.

    def get_counters(self) -> dict[str, int]:
        with closing(HTTPConnection(LOOPBACK, self.metrics_port, TIMEOUT_S)) as connection:
            connection.request("GET", "/metrics")
            text = connection.getresponse().read().decode()
        return {name: int(float(re.findall(rf"\nfstore_router_{name} (\S+)", text)[0])) for name in COUNTERS}


class RouterAudit(Audit):
    """The nodes of `Audit`, and routers with one and two threads."""

    GROUPS = [GROUPS[0], *COUNTER_GROUPS[:2]]  # noqa: RUF012

    def __init__(self, cluster: Cluster, seed: int) -> None:
        super().__init__(cluster, seed)
        self._routers = [self._spawn_router(thread_count) for thread_count in (1, 2)]
        ports = [router.process.port for router in self._routers]
        self._history.router_ports.update(ports)
        self._environment = replace(self._environment, router_ports=ports * ROUTER_WEIGHT)
        self.highest_counters = dict.fromkeys(COUNTERS, 0)  # Of any one process.

    def _spawn_router(self, thread_count: int) -> Router:
        links = {node: self._cluster.start_proxy(node.port) for node in self._nodes}
        metrics_port = self._cluster.reserve_ports()
        options = self._security_options | {"threads": thread_count, "metrics_listen": format_address(metrics_port)}
        del options["users_file"]
        process = spawn_router(self._cluster, [format_address(link.port) for link in links.values()], **options)
        return Router(process, metrics_port, links)

    def _list_faults(self, is_long: bool) -> list[Callable[[], None]]:
        faults: list[Callable[[], None]] = [
            self._kill_router,
            self._pause_router,
            self._partition_router,
            self._kill_primary,
            self._pause_primary,
            self._pause_follower,
            self._switch_by_promotion,
            self._switch_by_termination,
        ]
        if is_long:
            faults += [self._drain_router, self._kill_follower, self._kill_all_nodes, self._promote_candidates]
            faults += [self._isolate_primary, self._isolate_follower, self._interrupt_store]
            faults += [self._kill_connections, self._fail_back_during_partition]
        return faults

    def _wait_for_recovery(self) -> None:
        super()._wait_for_recovery()
        processes = [router.process for router in self._routers]
        wait_until(
            lambda: all(map(self._commit_fence, processes)) and all(map(self._read_latest, processes)),
            "each router commits a write and serves a LATEST read",
            RECOVERY_TIMEOUT_S,
        )
        for counters in map(Router.get_counters, self._routers):
            self.highest_counters = {name: max(counters[name], value) for name, value in self.highest_counters.items()}

    def _kill_router(self) -> None:
        self._random.choice(self._routers).process.restart()

    def _drain_router(self) -> None:
        process = self._random.choice(self._routers).process
        assert process.stop() == 0, f"{process} failed on SIGTERM"
        process.restart()

    def _pause_router(self) -> None:
        """The primary changes meanwhile."""
        process = self._random.choice(self._routers).process
        with self._probe_node(process) as send_probes:
            start_time = time.monotonic()
            process.pause()
            self._promote_follower(self._find_primary())
            self._hold_fault()
            send_probes()
            process.resume()
            self._history.pauses.append((process.port, start_time, time.monotonic()))

    def _partition_router(self) -> None:
        """From the primary, and from one or all of the followers. Its writes arrive when the partition heals."""
        router = self._random.choice(self._routers)
        nodes = self._random.choice([[self._find_primary(), self._choose_follower()], self._nodes])
        with self._probe_node(router.process) as send_probes:
            for node in nodes:
                router.links[node].block(self._choose_direction())
            self._hold_fault()
            send_probes()
            self._heal_router_links(router)

    def _fail_back_during_partition(self) -> None:
        """The router's writes arrive when their node is the primary again, after later ones have committed."""
        router, primary = self._random.choice(self._routers), self._find_primary()
        router.links[primary].block()
        self._promote_follower(primary)
        time.sleep(3)
        with self._access.connect_client(primary.port) as client:
            client.call("PROMOTE")
        self._heal_router_links(router)

    def _heal_router_links(self, router: Router) -> None:
        for link in router.links.values():
            link.heal()
        for link in router.links.values():  # A new connection passes a proxy after the data that it has held back.
            self._access.connect_client(link.port).close()

    def _kill_connections(self) -> None:
        """Those of one user on one node, among which are the routers' pooled ones."""
        for _ in range(10):
            group = self._random.choice(self.GROUPS)
            user = self._random.choice([group.reader, group.writer])
            with self._access.connect_client(self._random.choice(self._nodes).port) as client:
                assert isinstance(client.call("CLIENT", "KILL", "USER", user), int)
            time.sleep(0.1)

    def _promote_follower(self, primary: Node) -> None:
        candidate = self._random.choice([node for node in self._candidates if node is not primary])
        self._history.promotion_times.append(time.monotonic())
        with self._access.connect_client(candidate.port) as client:
            client.call("PROMOTE")

    def _switch_by_promotion(self) -> None:
        for _ in range(3):
            self._record_switchover(self._promote_follower)

    def _switch_by_termination(self) -> None:
        def restart_gracefully(primary: Node) -> None:
            self._history.promotion_times.append(time.monotonic())
            assert primary.stop() == 0, f"{primary} failed on SIGTERM"
            primary.restart()

        self._record_switchover(restart_gracefully)

    def _record_switchover(self, replace_primary: Callable[[Node], None]) -> None:
        """On a loaded machine the primary can be silent for 0.4 s, after which the takeover is an unplanned one."""

        def count_unplanned_takeovers() -> int:
            return sum(node.read_log().count(UNPLANNED_TAKEOVER_MESSAGE) for node in self._candidates)

        self._cluster.page_store.set_faults()
        self._wait_for_recovery()
        primary = wait_until(self._find_streaming_primary, "every follower is connected to the primary")
        start_time, takeover_count = time.monotonic(), count_unplanned_takeovers()
        time.sleep(0.2)  # The check covers only the writes that are sent after `start_time`.
        replace_primary(primary)
        self._wait_for_recovery()
        if count_unplanned_takeovers() == takeover_count:
            self._history.switchovers.append((start_time, time.monotonic()))

    def _find_streaming_primary(self) -> Node | None:
        primary = self._find_primary()
        return primary if self._get_info(primary).get("connected_followers") == len(self._nodes) - 1 else None


class LongRouterAudit(RouterAudit):
    """More client processes than fit on two cores beside other tests."""

    GROUPS = [GROUPS[0], *COUNTER_GROUPS, BANK_GROUP]  # noqa: RUF012
