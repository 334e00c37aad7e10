"""Removes marked rows and tables in random ways, purges, and searches the store, a backup and the disk caches."""

import time
from random import Random

import pytest

from audit.purges import search_files
from audit.transfers import write_tables
from harness.store import format_store_url
from harness.transfer import run_successfully
from harness.waiting import TIMEOUT_S

NODE_OPTIONS = {"retention": "2s", "snapshot_timeout": "1s", "disk_cache": "64MiB", "memory_cache": "2MiB"}


class MarkedDatabase:
    """Each batch of keys, batch of values and table name has its own marker."""

    def __init__(self, cluster, clients, seed):
        self._cluster = cluster
        self._clients = clients
        self._random = Random(seed)
        self.tables = {}
        self._markers = {}

    def list_removed_markers(self):
        parts = [name + b"".join(key + value for key, value in rows.items()) for name, rows in self.tables.items()]
        content = b"".join(parts)
        return {name: marker for name, marker in self._markers.items() if marker not in content}

    def apply_random_change(self):
        weights = {"put": 8, "delete": 6, "overwrite": 3, "read": 3, "create": 1, "drop": 1, "rename": 1}
        weights |= {"truncate": 0.5, "import": 1, "wait": 3}
        change = self._random.choices(list(weights), list(weights.values()))[0] if len(self.tables) > 2 else "create"
        name, write = self._random.choice(list(self.tables) or [None]), self._clients[0].write
        keys = self._choose_keys(name)
        match change:
            case "create":
                write("TABLE.CREATE", name := self._make_name())
                self.tables[name] = {}
            case "rename":
                write("TABLE.RENAME", name, new_name := self._make_name())
                self.tables[new_name] = self.tables.pop(name)
            case "drop":
                write("TABLE.DROP", name)
                del self.tables[name]
            case "truncate":
                write("TABLE.TRUNCATE", name)
                self.tables[name] = {}
            case "import":
                self.tables[name] = self._make_rows(self._make_keys() + self._make_keys())
                write_tables(path := self._cluster.directory / "rows.jsonl", {name: self.tables[name]}, self._random)
                run_successfully(self._cluster, "import", path, replace=True)
            case "put" | "overwrite":
                rows = self._make_rows(keys if keys and change == "overwrite" else self._make_keys())
                write("ROW.PUT", name, *(part for row in rows.items() for part in row))
                self.tables[name] |= rows
            case "delete" if keys:
                write("ROW.DEL", name, *keys)
                for key in keys:
                    del self.tables[name][key]
            case "read":
                for client in self._clients:
                    client.call_pipelined([("ROW.GET", name, key) for key in keys[:200]] * 3)
            case _:
                time.sleep(0.25)

    def _make_marker(self, kind):
        return self._markers.setdefault(f"{kind} {len(self._markers)}", self._random.randbytes(12))

    def _make_name(self):
        return b"shop:" + self._make_marker("name")

    def _make_keys(self):
        """They are adjacent, or spread over the table."""
        marker, prefix = self._make_marker("key"), self._random.randbytes(self._random.choice([0, 3]))
        return [prefix + self._random.randbytes(4) + marker for _ in range(self._random.choice([1, 10, 300, 4000]))]

    def _choose_keys(self, name):
        """Returns those of one batch."""
        keys = list(self.tables.get(name, {}))
        marker = self._random.choice(sorted({key[-12:] for key in keys}) or [b""])
        return [key for key in keys if key.endswith(marker)]

    def _make_rows(self, keys):
        marker, byte_count = self._make_marker("value"), self._random.choice([0, 300, 50_000 // len(keys)])
        return {key: marker + self._random.randbytes(byte_count) for key in keys}


@pytest.mark.page_store
@pytest.mark.heavy
@pytest.mark.history(window="5s")
def test_purges_erase_exactly_what_was_removed(cluster, pytestconfig):
    seed, caches = pytestconfig.getoption("--seed"), cluster.directory / "caches"
    nodes = [
        cluster.start_primary(cache_dir=caches / "0", **NODE_OPTIONS),
        cluster.start_follower(cache_dir=caches / "1", **NODE_OPTIONS),
    ]
    cluster.spawn_node("follower", cache_only=True, cache_dir=caches / "2", **NODE_OPTIONS)
    clients = [node.connect() for node in nodes]
    clients[0].write("TABLE.CREATE", "other")
    database = MarkedDatabase(cluster, clients, seed)
    backup_url = format_store_url(cluster.store_port) + "-backup"

    def search_all_files():
        paths = [*caches.rglob("*"), *(cluster.directory / "store").rglob("*")]
        return search_files(paths, database.list_removed_markers())

    for index in range(10 if pytestconfig.getoption("--long") else 3):
        for _ in range(60):
            database.apply_random_change()
            clients[0].write("ROW.PUT", "other", time.monotonic_ns(), Random(f"other/{index}").randbytes(3000))
        if index % 3 == 1:
            assert nodes[1].stop() == 0
            nodes[1].restart()
            nodes[1].wait_until_serving()
            clients[1] = nodes[1].connect()
        run_successfully(cluster, "copy", to=backup_url)
        assert search_all_files()
        run_successfully(cluster, "purge", prefix=index % 2 == 0 and "shop:")
        run_successfully(cluster, "copy", to=backup_url)
        deadline = time.monotonic() + (TIMEOUT_S if pytestconfig.getoption("--history") else 0)
        while (findings := search_all_files()) and time.monotonic() < deadline:
            time.sleep(1)  # The history keeps the rows for its window.
        assert not findings, f"--seed={seed}, purge {index}: {list(findings.values())}"
        for name, rows in database.tables.items():
            expected = [part for row in sorted(rows.items()) for part in row]
            assert all(client.read_latest("ROW.SCAN", name, "LIMIT", 100_000) == expected for client in clients)
