"""The audit of an upgrade from the last release, in the manual's order and with faults between its steps."""

import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from audit.cache_faults import MEMBER_OPTIONS, CacheAudit
from audit.faults import Audit
from audit.tools import SHORT_LEASE_S
from harness.cluster import Cluster, Node, format_options
from harness.process import run_program
from harness.waiting import wait_until

FAULTS_PER_STEP = 3


class UpgradeAudit(Audit):
    """Four nodes with far less memory than data share their disks, so each reads pages from the other version."""

    GROUPS = CacheAudit.GROUPS

    def __init__(self, cluster: Cluster, seed: int, released_binary: Path) -> None:
        self._new_binary, self._released_binary = cluster.binary, released_binary
        cluster.binary = released_binary
        super().__init__(cluster, seed)
        self._tool_link = cluster.directory / "fstore"
        self._tool_link.symlink_to(released_binary)
        self._environment = replace(self._environment, tools=replace(self._environment.tools, binary=self._tool_link))
        self.kept_disk_count = 0  # The upgraded nodes that have more on their disks than they have written.

    def _start_nodes(self) -> list[Node]:
        return [
            self._start_node("primary", **MEMBER_OPTIONS),
            *(self._start_node("follower", promotable=index < 2, **MEMBER_OPTIONS) for index in range(3)),
        ]

    def _run_rounds(self, is_long: bool) -> None:
        steps: list[Callable[[], None]] = [self._upgrade_node] * 2 + [self._downgrade_node] + [self._upgrade_node] * 3
        steps += [self._upgrade_tools, self._set_history]
        if self._cluster.uses_log_nodes:
            steps += [self._lose_zone]
        for run_step in steps:
            for inject_fault in [run_step, *self._random.sample(self._list_faults(is_long=False), FAULTS_PER_STEP)]:
                time.sleep(1)
                self._run_fault(inject_fault)

    def _replace_binary(self, old_binary: Path, new_binary: Path) -> Node:
        node = self._random.choice([each for each in self._nodes if each.arguments[0] == str(old_binary)])
        assert node.stop() == 0, f"{node} failed on SIGTERM"
        node.arguments[0] = str(new_binary)
        node.restart()
        wait_until(lambda: self._get_info(node).get("disk_cache_bytes"), f"the disk of {node} has packs")
        return node

    def _upgrade_node(self) -> None:
        info = self._get_info(self._replace_binary(self._released_binary, self._new_binary))
        self.kept_disk_count += info["disk_cache_bytes"] > 2 * info["disk_cache_bytes_written_total"]

    def _downgrade_node(self) -> None:
        self._replace_binary(self._new_binary, self._released_binary)

    def _upgrade_tools(self) -> None:
        """Lasts until the paused runs of the old version have ended."""
        self._cluster.binary = self._new_binary
        link = self._tool_link.with_suffix(".new")
        link.symlink_to(self._new_binary)
        link.replace(self._tool_link)
        time.sleep(3 * SHORT_LEASE_S)

    def _set_history(self) -> None:
        for command in (["upgrade"], ["history", "--keep", "5s"]):
            result = self._environment.tools.run_tool(*command)
            assert result.returncode == 0, result.stdout


class FormatUpgradeAudit(UpgradeAudit):
    """`fstore upgrade` raises stored format 4 under a primary of the last release, with one follower of this version.

    That follower is not promotable, because its takeover would migrate the format.
    """

    def _start_nodes(self) -> list[Node]:
        nodes = [
            self._start_node("primary", create_format=4, **MEMBER_OPTIONS),
            *(self._start_node("follower", promotable=True, **MEMBER_OPTIONS) for _ in range(2)),
        ]
        self._cluster.binary = self._new_binary
        return [*nodes, self._start_node("follower", **MEMBER_OPTIONS)]

    def _enable_log_nodes(self) -> None:
        if self._has_stored_format(5):
            super()._enable_log_nodes()

    def _run_rounds(self, is_long: bool) -> None:
        for inject_fault in [self._kill_primary, self._upgrade_format, self._kill_primary]:
            time.sleep(1)
            self._run_fault(inject_fault)

    def _has_stored_format(self, stored_format: int) -> bool:
        return all(self._get_info(node).get("stored_format") == stored_format for node in self._nodes)

    def _upgrade_format(self) -> None:
        wait_until(lambda: self._has_stored_format(4), "the format is 4")
        options = format_options(self._client_options | {"store": self._environment.tools.store_url})
        result = run_program(self._new_binary, "upgrade", *options)
        assert result.returncode == 0, result.stderr
        wait_until(lambda: self._has_stored_format(5), "the format is 5")
        self._enable_log_nodes()
