"""The audit of log nodes, whose faults are aimed at the steps of a switch and of a takeover.

Each log node loses its unsynced writes when it is killed.
"""

import itertools
import shutil
import signal
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial

from audit.clients import BANK_GROUP, COUNTER_GROUPS, IMPORT_GROUP
from audit.faults import RECOVERY_TIMEOUT_S, log_event
from audit.router_faults import RouterAudit
from harness.cluster import Cluster, Node
from harness.store import BUCKET, PREFIX
from harness.volatile_disk import preload_volatile_disk
from harness.waiting import wait_until

Fault = Callable[[], None]

# How the store treats the PUT at which a node is interrupted.
PUT_OUTCOMES: dict[str, dict[str, object]] = {
    "held": {"fault": "stall"},
    "applied": {"fault": "lose_reply", "hang": True},
    "late": {"fault": "late_put", "delay_ms": 2500, "hang": True},
}
INTERRUPTIONS = ["kill", "pause"]
SWITCH_CAUSES = ["store_only", "nodes", "one_member", "two_members"]
SWITCH_STEPS = ["segment", "root"]
TAKEOVER_STEPS = ["claim", "seal", "tail", "switch"]
DISK_STATES = ["intact", "empty", "old"]
STEP_TIMEOUT_S = 10
# The primary switches 0.5 s after it has lost two members and 2 to 3 s after one, unless an upload has stalled for 1 s.
SEGMENT_DELAYS_S = {"two_members": 0.1, "one_member": 2.0}
MIN_INITIAL_WRITE_COUNT = 50


class LogNodeAudit(RouterAudit):
    """The nodes and routers of `RouterAudit`. It injects each of `fault_names` once, in random order."""

    GROUPS = [IMPORT_GROUP, COUNTER_GROUPS[0], BANK_GROUP]  # noqa: RUF012

    def __init__(self, cluster: Cluster, seed: int) -> None:
        cluster.uses_log_nodes = True
        preload_volatile_disk(cluster)
        super().__init__(cluster, seed)
        self.fault_names = list(self._list_named_faults())
        self._executor = ThreadPoolExecutor(1)
        self.event_counts: Counter[str] = Counter()

    def _list_named_faults(self) -> dict[str, Fault]:
        families: list[tuple[Callable[..., None], list[list[str]]]] = [
            (self._interrupt_switch, [SWITCH_CAUSES, SWITCH_STEPS, list(PUT_OUTCOMES), INTERRUPTIONS]),
            (self._interrupt_takeover, [TAKEOVER_STEPS, list(PUT_OUTCOMES), INTERRUPTIONS]),
            (self._cut_power, [DISK_STATES]),
            (self._lose_primary_and_member, [DISK_STATES, INTERRUPTIONS]),
            (self._restart_members, [DISK_STATES]),
            (self._stop_store, [["none", "follower", "member", *INTERRUPTIONS]]),
            (self._change_mode, []),
            (self._restart_followers, []),
        ]
        return {
            "-".join([method.__name__.lstrip("_"), *arguments]): partial(method, *arguments)
            for method, choices in families
            for arguments in itertools.product(*choices)
        }

    def _run_rounds(self, is_long: bool) -> None:
        wait_until(lambda: self._get_applied_position() > MIN_INITIAL_WRITE_COUNT, "the clients write")
        faults = self._list_named_faults()
        for name in self._random.sample(self.fault_names, len(self.fault_names)):
            self._wait_for_members()
            log_event(name)
            start_time = time.monotonic()
            faults[name]()
            self._cluster.page_store.set_faults()
            self._wait_for_recovery()
            self._history.faults.append((start_time, time.monotonic()))
            self.event_counts[name.partition("-")[0]] += 1

    def _get_applied_position(self) -> int:
        return int(self._get_info(self._find_primary())["applied_position"])

    def _wait_for_members(self) -> None:
        """A change of the list resets the delay after which a primary opens the next generation."""
        with suppress(AssertionError):
            wait_until(self._has_three_members, "three members work", timeout_s=2)
            return
        self._set_mode("store_only")
        self._set_mode("nodes")
        wait_until(self._has_three_members, "three members work")

    def _has_three_members(self) -> bool:
        return self._get_info(self._find_primary()).get("log_members_working") == 3

    def _set_mode(self, mode: str, must_succeed: bool = True) -> None:
        value = ",".join(node.address for node in self._cluster.log_nodes) if mode == "nodes" else True
        result = self._cluster.run_log_command(**{mode: value}, **self._client_options)
        assert result.returncode in (0, 3) or not must_succeed, result.stderr

    def _wait_for_put(self) -> None:
        """On a loaded machine, an unplanned takeover can precede the step. The fault then hits another one."""
        store = self._cluster.page_store
        with suppress(AssertionError):
            wait_until(store.get_injection_count, "the node sends the PUT", STEP_TIMEOUT_S)
        self.event_counts["steps reached" if store.get_injection_count() else "steps missed"] += 1

    def _intercept_put(self, key_part: str, outcome: str, skipped_count: int = 0) -> None:
        rule = {"methods": ["PUT"], "key_contains": key_part, "count": 1}
        skipping_rules = [rule | {"fault": "stall", "delay_ms": 1}] * skipped_count
        self._cluster.page_store.set_faults(*skipping_rules, rule | PUT_OUTCOMES[outcome])

    def _wait_for_successor(self, *interrupted_nodes: Node) -> None:
        others = [node for node in self._candidates if node not in interrupted_nodes]
        wait_until(lambda: any(map(self._commit_fence, others)), "another node takes over", RECOVERY_TIMEOUT_S)

    @contextmanager
    def _interrupt_node(self, node: Node, interruption: str, prepare: Fault = lambda: None) -> Iterator[None]:
        """Calls `prepare` just before the interruption. A paused node resumes with requests waiting for it."""
        with self._probe_node(node) as send_probes:
            prepare()
            start_time = time.monotonic()
            node.pause() if interruption == "pause" else node.kill()
            try:
                yield
                send_probes()
            finally:
                node.resume() if interruption == "pause" else node.restart()
            self._history.pauses.append((node.port, start_time, time.monotonic()))

    def _build_unstored_tail(self, primary: Node) -> None:
        """The primary's PUTs fail until `_heal_links` is called."""
        primary.store_proxy.reject_requests("PUT")
        time.sleep(0.6)
        self.event_counts["unstored bytes"] += self._get_info(primary).get("log_unstored_bytes", 0)

    def _save_disk(self, log_node: Node) -> None:
        path = self._cluster.get_log_file_path(log_node)
        log_node.pause()
        shutil.copyfile(path, path.with_name("old-image"))
        log_node.resume()

    def _restart_member(self, log_node: Node, disk_state: str = "intact") -> None:
        log_node.kill()
        path = self._cluster.get_log_file_path(log_node)
        if disk_state == "empty":
            path.unlink()
        elif disk_state == "old":
            path.with_name("old-image").replace(path)
        log_node.restart()

    def _interrupt_switch(self, cause: str, step: str, outcome: str, interruption: str) -> None:
        if cause == "nodes":
            self._set_mode("store_only")
        primary = self._find_primary()
        members = self._random.sample(self._cluster.log_nodes, {"one_member": 1, "two_members": 2}.get(cause, 0))
        tools = []

        def start_switch() -> None:
            # Without checkpoints, only the tool and the switch update the root.
            primary.store_proxy.reject_requests("PUT", f"/{BUCKET}/{PREFIX}/checkpoints/")
            time.sleep(0.3)
            if step == "root":
                self._intercept_put("/root", outcome, skipped_count=0 if members else 1)
            if not members:
                root = self._cluster.store.get_object("root")
                tools.append(self._executor.submit(self._set_mode, cause, must_succeed=False))
                wait_until(lambda: self._cluster.store.get_object("root") != root, "the tool updates the root")
            for member in members:
                member.pause()
            if step == "segment":
                time.sleep(SEGMENT_DELAYS_S.get(cause, 0))
                self._intercept_put("/log/", outcome)
            self._wait_for_put()
            if step == "segment":  # The switch starts, and waits for that segment.
                primary.store_proxy.reject_requests("PUT")
                time.sleep(0.5)

        with self._interrupt_node(primary, interruption, start_switch):
            for member in members:
                member.resume()
            self._wait_for_successor(primary)
            self._cluster.page_store.set_faults()
            self._heal_links()
        for tool in tools:
            tool.result()

    def _interrupt_takeover(self, step: str, outcome: str, interruption: str) -> None:
        """The second candidate is paused until the first one is interrupted."""
        primary = self._find_primary()
        first, second = self._random.sample([node for node in self._candidates if node is not primary], 2)
        term = self._get_info(primary)["term"]
        key_parts = {"claim": "/root", "seal": f"/log/{term:010}/", "tail": f"/log/{term + 1:010}/"}

        def start_takeover() -> None:
            start_time = time.monotonic()
            second.pause()
            self._build_unstored_tail(primary)
            primary.kill()
            if step == "switch":
                self._intercept_put(key_parts["tail"], "held")
                self._wait_for_put()
            self._intercept_put(key_parts.get(step, "/root"), outcome)
            self._wait_for_put()
            self._history.pauses.append((second.port, start_time, time.monotonic()))

        with self._interrupt_node(first, interruption, start_takeover):
            second.resume()
            self._wait_for_successor(primary, first)
            self._cluster.page_store.set_faults()
        self._heal_links()
        primary.restart()

    def _cut_power(self, disk_state: str) -> None:
        """Of all nodes and log nodes. One log node returns with `disk_state`."""
        damaged = self._random.choice(self._cluster.log_nodes)
        self._save_disk(damaged)
        self._build_unstored_tail(self._find_primary())
        processes = [*self._cluster.log_nodes, *self._nodes]
        for process in processes:
            process.send_signal(signal.SIGSTOP)
        for process in processes:
            process.kill()
        self._heal_links()
        for node in self._nodes:
            node.restart()
        for log_node in sorted(self._cluster.log_nodes, key=lambda node: node is not damaged):
            self._restart_member(log_node, disk_state if log_node is damaged else "intact")
            time.sleep(0.3)

    def _lose_primary_and_member(self, disk_state: str, interruption: str) -> None:
        """The newest writes are only on the lost member and on one that answers last."""
        primary = self._find_primary()
        lagging, lost, complete = self._random.sample(self._cluster.log_nodes, 3)
        self._save_disk(lost)

        def commit_on_two_members() -> None:
            primary.store_proxy.reject_requests("PUT")
            lagging.pause()
            self._build_unstored_tail(primary)

        with self._interrupt_node(primary, interruption, commit_on_two_members):
            complete.pause()
            self._restart_member(lagging)
            self._restart_member(lost, disk_state)
            time.sleep(2.5)
            complete.resume()
            self._wait_for_successor(primary)
            self._heal_links()

    def _restart_members(self, disk_state: str) -> None:
        """All of them, while the primary runs."""
        for log_node in self._cluster.log_nodes:
            self._save_disk(log_node)
        for log_node in self._cluster.log_nodes:
            time.sleep(self._random.choice([0, 0.3]))
            self._restart_member(log_node, disk_state)
        # Until the primary has replaced the generation, it has the only copy of the newest writes.
        self._wait_for_recovery()

    def _stop_store(self, next_fault: str) -> None:
        """`next_fault` happens during the outage, and lasts beyond it."""
        store, primary, follower = self._cluster.store, self._find_primary(), self._choose_follower()
        store.kill()
        time.sleep(3)
        self.event_counts["unstored bytes"] += self._get_info(primary).get("log_unstored_bytes", 0)
        self.event_counts["commits without a store"] += self._commit_fence(primary)
        with ExitStack() as faults:
            if next_fault in INTERRUPTIONS:
                faults.enter_context(self._interrupt_node(primary, next_fault))
                faults.callback(self._wait_for_successor, primary)
            elif next_fault == "follower":
                follower.restart()
            elif next_fault == "member":
                self._restart_member(self._random.choice(self._cluster.log_nodes), "empty")
            time.sleep(1)
            store.restart()
            store.wait_until_serving()

    def _change_mode(self) -> None:
        for mode in ["store_only", "nodes"] * 3:
            self._set_mode(mode)

    def _restart_followers(self) -> None:
        """The stream resumes within a slot."""
        for _ in range(4):
            self._choose_follower().restart()
            self._wait_for_recovery()
