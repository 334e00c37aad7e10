"""The audit of the history, restores, copies, purges and Sentinel."""

import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from audit.backup_checker import WINDOW_S
from audit.backups import RESTORED_GROUP, create_backup_tasks
from audit.clients import IMPORT_GROUP, TaskFactory
from audit.faults import RECOVERY_TIMEOUT_S, RETENTION_S, Audit, corrupt_directory, delete_directory
from audit.purges import PURGER, Directories, create_purge_tasks
from harness.cluster import Node
from harness.ports import LOOPBACK, format_address
from harness.waiting import wait_until

# By then a node has noticed the full store, and deleted what it may.
FULL_STORE_PERIOD_S = RETENTION_S + 3


class BackupAudit(Audit):
    """The nodes of `Audit`, with a window so short that the tools read states while those leave it."""

    GROUPS = [IMPORT_GROUP, RESTORED_GROUP]  # noqa: RUF012
    EXTRA_USERS = {PURGER: "purge,monitor"}  # noqa: RUF012

    def _spawn_node(self, command: str, **options: Any) -> Node:
        if command == "primary":
            options["create_history"] = f"{WINDOW_S}s"
        return super()._spawn_node(command, **options)

    def _list_operators(self) -> list[TaskFactory]:
        caches = {format_address(node.peer_proxy.port): path for node, path in self._cache_directories.items()}
        return [
            create_backup_tasks,
            partial(create_purge_tasks, Directories(self._cluster.directory / "store", caches)),
        ]

    def _list_faults(self, is_long: bool) -> list[Callable[[], None]]:
        if is_long:
            return [*super()._list_faults(is_long=False), self._fill_store, self._discard_history]
        return [self._kill_primary, self._pause_primary, self._isolate_primary, self._promote_candidates]

    def _damage_cache(self, node: Node, damage_directory: Callable[[Path], None] | None = None) -> None:
        """An old copy of the directory would bring back purged rows."""
        if damage_directory := damage_directory or self._random.choice(
            [None, None, delete_directory, corrupt_directory]
        ):
            super()._damage_cache(node, damage_directory)

    def _wait_for_recovery(self) -> None:
        super()._wait_for_recovery()
        wait_until(self._do_sentinels_agree, "every node names the primary as a Sentinel", RECOVERY_TIMEOUT_S)

    def _do_sentinels_agree(self) -> bool:
        expected = [LOOPBACK.encode(), b"%d" % self._find_primary().peer_proxy.port]
        for node in self._nodes:
            with self._access.connect_client(node.port, RESTORED_GROUP.reader) as client:
                if client.call("SENTINEL", "GET-MASTER-ADDR-BY-NAME", "fstore") != expected:
                    return False
        return True

    def _discard_history(self) -> None:
        start_time = time.monotonic()
        self._set_window(0)
        self._hold_fault()
        self._set_window(WINDOW_S)
        self._history.empty_windows.append((start_time, time.monotonic()))

    def _set_window(self, window_s: int) -> None:
        """With a window, the command returns once later writes can be restored."""
        result = self._environment.tools.run_tool("history", keep=f"{window_s}s")
        assert result.returncode == 0, result.stdout


class FullStoreAudit(BackupAudit):
    def _list_faults(self, is_long: bool) -> list[Callable[[], None]]:
        return [self._refuse_packs, self._refuse_all_puts, self._kill_primary_on_full_store]

    def _refuse_packs(self) -> None:
        self._refuse_puts("packs/")
        time.sleep(FULL_STORE_PERIOD_S)

    def _refuse_all_puts(self) -> None:
        self._refuse_puts("/")
        time.sleep(FULL_STORE_PERIOD_S)

    def _kill_primary_on_full_store(self) -> None:
        primary = self._find_primary()
        self._refuse_puts("/")
        primary.restart()
        time.sleep(FULL_STORE_PERIOD_S)

    def _refuse_puts(self, key_part: str) -> None:
        self._cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": key_part})
