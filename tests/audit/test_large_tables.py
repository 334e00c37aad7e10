"""Merges in steps, write throttling, divided log backlogs and reads from the disk cache, under faults."""

import json
import multiprocessing
import ssl
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, closing
from itertools import cycle
from random import Random

import pytest

from audit.faults import NODE_OPTIONS, RECOVERY_TIMEOUT_S, RETENTION_S, STORE_FAULT_RULES, log_event
from audit.large_tables import THROTTLING_REASON, VERSION_TABLE, Control, TableClients
from harness.client import Client, get_error_code
from harness.proxy import Proxy
from harness.security import Authority
from harness.store import BUCKET, PREFIX, format_store_url
from harness.transfer import run_successfully
from harness.waiting import wait_until

TABLES = [f"large{index}" for index in range(5)]
QUIET_PERIOD_S = 15
STALLED_PAGE_FETCHES = {"fault": "stall", "methods": ["GET"], "key_contains": "packs/"}


class Faults:
    """Two promotable nodes, and a follower that reads mostly from its disk cache."""

    def __init__(self, cluster, seed, store_proxies, scheme):
        self.cluster = cluster
        self.seed = seed
        self.random = Random(seed)
        stores = [format_store_url(proxy.port).replace("http", scheme) for proxy in store_proxies]
        options = NODE_OPTIONS | {"memory_cache": "128MiB", "use_proxies": False}
        self.candidates = [
            cluster.start_primary(store=stores[0], **options),
            cluster.start_follower(store=stores[1], promotable=True, **options),
        ]
        for node, proxy in zip(self.candidates, store_proxies, strict=True):
            node.store_proxy = proxy
        disk_options = {"cache_dir": cluster.directory / "cache", "disk_cache": "256MiB", "memory_cache": "16MiB"}
        self.follower = cluster.start_follower(**options | disk_options)
        self.nodes = [*self.candidates, self.follower]

    def find_primary(self):
        """Returns a node that has committed a write."""

        def commit_write(node):
            node.assert_running()
            with Client(node.port) as client:
                return get_error_code(client.call("ROW.PUT", VERSION_TABLE, "fence", "")) is None

        return wait_until(
            lambda: next(filter(commit_write, self.candidates), None), "a write commits", RECOVERY_TIMEOUT_S
        )

    def get_other_candidate(self, node):
        return self.candidates[1 - self.candidates.index(node)]

    def run_fault(self, inject_fault):
        rules = self.random.sample(STORE_FAULT_RULES, self.random.choice([0, 3]))
        log_event(f"{inject_fault.__name__} with store faults {rules}")
        primary = self.find_primary()
        self.cluster.page_store.set_faults(*(rule | {"probability": 0.01} for rule in rules), seed=self.seed)
        time.sleep(1)
        inject_fault(primary)
        self.cluster.page_store.set_faults()

    def kill_primary(self, primary):
        primary.restart()

    def kill_follower(self, _):
        self.follower.restart()

    def promote_candidate(self, primary):
        candidate = self.get_other_candidate(primary)
        candidate.wait_until_serving()
        candidate.connect().call("PROMOTE")

    def pause_primary(self, primary):
        """Lasts until the successor has deleted packs that the pending merge steps of `primary` have read."""
        primary.pause()
        time.sleep(2 * RETENTION_S)
        primary.resume()

    def isolate_primary(self, primary):
        primary.store_proxy.block()
        time.sleep(self.random.choice([1, RETENTION_S + 2]))
        primary.store_proxy.heal()

    def delay_log(self, _):
        """Fills the window of segments in flight, so that a backlog is divided."""
        rule = {"fault": "stall", "methods": ["PUT"], "key_contains": "log/", "delay_ms": 700, "probability": 0.1}
        self.cluster.page_store.set_faults(rule, seed=self.seed)
        self.cluster.page_store.wait_for_injections(5)

    def delay_merge_inputs(self, _):
        """Some fetches outlast the retention time, so their packs are relocated and deleted meanwhile."""
        self.cluster.page_store.set_faults(
            STALLED_PAGE_FETCHES | {"delay_ms": 1000 * (RETENTION_S + 1), "probability": 0.002}, seed=self.seed
        )
        time.sleep(2 * RETENTION_S)

    def reject_checkpoint_uploads(self, primary):
        """The log stays writable, so only the detection of stalled uploads can replace `primary`."""
        directory = self.random.choice(["packs", "checkpoints"])
        primary.store_proxy.reject_requests("PUT", f"/{BUCKET}/{PREFIX}/{directory}/")
        candidate = self.get_other_candidate(primary)
        wait_until(lambda: candidate.has_info(role="primary"), f"{primary} is replaced", 3 * RECOVERY_TIMEOUT_S)
        primary.store_proxy.heal()

    def try_throttle_writes(self):
        """Lets the backlog of merges grow, and then stops them. Returns true if a write times out for that reason."""
        self.cluster.page_store.set_faults(STALLED_PAGE_FETCHES | {"delay_ms": 300})
        time.sleep(2)
        clients = [node.connect() for node in self.candidates for _ in TABLES]
        self.cluster.page_store.set_faults(STALLED_PAGE_FETCHES)
        time.sleep(0.5)
        for client, table in zip(clients, cycle(TABLES)):
            client.send("ROW.DEL", table, *["missing".ljust(4096)] * 40)  # Too large for the table's reserve.
        return any(THROTTLING_REASON in str(client.receive()) for client in clients)

    def inspect_store(self, *arguments):
        return json.loads(run_successfully(self.cluster, "inspect", "--json", *arguments))

    def count_partial_merge_steps(self, max_count):
        """Counts the tables whose stored rows change without log and without losing a run, until checkpoints end."""
        report = self.inspect_store("--tables")
        step_count = 0
        change_time = time.monotonic()
        while step_count < max_count and time.monotonic() - change_time < QUIET_PERIOD_S:
            time.sleep(0.1)
            previous, report = report, self.inspect_store("--tables")
            if report["checkpoint_id"] != previous["checkpoint_id"]:
                change_time = time.monotonic()
            if report["checkpoint_position"] == previous["checkpoint_position"]:
                step_count += sum(
                    before["stored_row_count"] != after["stored_row_count"]
                    and before["run_count"] == after["run_count"]
                    for before, after in zip(previous["tables"], report["tables"], strict=True)
                )
        return step_count


@pytest.fixture
def faults(cluster, pytestconfig, monkeypatch):
    """With an even seed, the promotable nodes reach the store over TLS."""
    seed = pytestconfig.getoption("--seed")
    tls_context = None
    if seed % 2 == 0:
        authority = Authority(cluster.directory, "authority")
        monkeypatch.setenv("SSL_CERT_FILE", str(authority.path))
        tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls_context.load_cert_chain(*authority.issue_certificate("store"))
    cluster.start_store("s3-express")
    with ExitStack() as resources:
        proxies = [
            resources.enter_context(closing(Proxy(cluster.reserve_ports(), cluster.store_port, tls_context)))
            for _ in range(2)
        ]
        yield Faults(cluster, seed, proxies, "https" if tls_context else "http")


@pytest.mark.page_store
@pytest.mark.history
def test_large_tables_keep_their_rows_while_merges_are_interrupted(cluster, faults, pytestconfig):
    seed, is_long = faults.seed, pytestconfig.getoption("--long")
    administrator = faults.candidates[0].connect()
    administrator.write("TABLE.CREATE", VERSION_TABLE, *TABLES)
    administrator.write("ROW.PUT", VERSION_TABLE, *(field for table in TABLES for field in (table, 0)))
    control = Control(cluster.directory / "stop-writers", cluster.directory / "stop-readers")
    ports = [node.port for node in faults.nodes]
    schedule = [faults.kill_primary, faults.kill_follower, faults.promote_candidate, faults.delay_log]
    if is_long:
        schedule += [faults.pause_primary, faults.isolate_primary, faults.delay_merge_inputs]
        schedule = [*schedule, faults.reject_checkpoint_uploads] * 3

    with ProcessPoolExecutor(len(TABLES), multiprocessing.get_context("spawn")) as executor:
        futures = [executor.submit(TableClients(table, ports, seed, control).run_clients) for table in TABLES]
        try:
            time.sleep(2)
            for inject_fault in faults.random.sample(schedule, len(schedule)):
                faults.run_fault(inject_fault)
            log_event("slowing down the merges")
            wait_until(faults.try_throttle_writes, "a write is refused because its table's merges are behind")
            control.writers_stop_path.touch()
            cluster.page_store.set_faults()
            step_count = faults.count_partial_merge_steps(1000 if is_long else 1)
            disk_hit_count = faults.follower.get_info()["disk_cache_hits_total"]
            log_event("restarting a candidate")
            faults.candidates[0].restart()  # Its dump comes from the store alone.
            faults.candidates[0].wait_until_serving()
        finally:
            control.writers_stop_path.touch()
            control.readers_stop_path.touch()
        counts = sum((future.result() for future in futures), Counter())
    counts |= Counter({"partial merge step": step_count, "disk cache hit": disk_hit_count})
    print(f"seed {seed}", dict(counts))
    assert faults.inspect_store("--verify")["damage"] == []
    for name in ("get", "scan", "latest", "dump", "partial merge step", "disk cache hit"):
        assert counts[name] > 0, f"no {name} occurred"

    faults.find_primary().connect().write("TABLE.DROP", VERSION_TABLE, *TABLES)
    wait_until(lambda: faults.inspect_store()["live_bytes"] == 0, "no page of the dropped tables counts as live")
    if is_long:  # The packs of deposed primaries are found only by a listing, every ten retention times.
        wait_until(lambda: not cluster.store.list_objects("packs/"), "the store has no packs")
