"""Imports that the primary validates in slices, while other clients change the same names."""

import json
import re
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from random import Random
from threading import Event

import pytest

from audit.transfers import parse_position
from harness.client import LATEST, Client, get_error_code
from harness.transfer import run_command, run_successfully
from harness.waiting import wait_until

IMPORTED_NAMES = [b"imported%05d" % index for index in range(12_000)]
# Names from all slices of the replacing imports, and three that they lack.
CONTESTED_NAMES = [*IMPORTED_NAMES[::1500], IMPORTED_NAMES[-1], b"other0", b"other1", b"other2"]
KEY = b"origin"


def apply_command(tables, command):
    """`tables` maps each name to the value of KEY. Returns the error code, or None after applying `command`."""
    name, table, *arguments = command
    if name == "IMPORT":
        value, is_replacing = arguments
        if not is_replacing and not tables.keys().isdisjoint(table):
            return "EXISTS"
        tables.update(dict.fromkeys(table, value))
    elif name == "TABLE.CREATE":
        if table in tables:
            return "EXISTS"
        tables[table] = None
    elif table not in tables:
        return "NOTABLE"
    elif name == "TABLE.RENAME":
        if arguments[0] in tables:
            return "EXISTS"
        tables[arguments[0]] = tables.pop(table)
    elif name == "TABLE.DROP":
        del tables[table]
    else:
        tables[table] = arguments[1] if name == "ROW.PUT" else None
    return None


def change_names(port, random, stopped):
    """Returns (position, error code, command) for each write."""
    writes = []
    with Client(port) as client:
        while not stopped.is_set():
            commands = []
            for _ in range(random.choice([1, 10])):
                name, other_name = random.sample(CONTESTED_NAMES, 2)
                value = b"put%d" % random.getrandbits(40)
                choices = [("TABLE.CREATE", name), ("TABLE.DROP", name), ("TABLE.TRUNCATE", name)]
                commands.append(
                    random.choice([*choices, ("TABLE.RENAME", name, other_name), ("ROW.PUT", name, KEY, value)])
                )
            for command, reply in zip(commands, client.call_pipelined(commands), strict=True):
                code = get_error_code(reply)
                writes.append((reply.position if code else reply, code, command))
    return writes


def read_contested_tables(port, stopped):
    """Returns (position, name, value or error code) for each read."""
    reads = []
    with Client(port) as client:
        while not stopped.wait(0.002):
            replies = client.call_pipelined([("ROW.GET", name, KEY, "AFTER", 0) for name in CONTESTED_NAMES])
            for name, reply in zip(CONTESTED_NAMES, replies, strict=True):
                code = get_error_code(reply)
                reads.append((reply.position, name, code) if code else (reply[0], name, reply[2]))
    return reads


def write_input(cluster, names, value):
    path = cluster.directory / "tables.csv"
    path.write_bytes(b"table,key,value\n" + b"".join(b"%b,%b,%b\n" % (name, KEY, value) for name in names))
    return path


def replace_tables(cluster, value):
    """Returns (position, error code, command)."""
    output = run_successfully(cluster, "import", write_input(cluster, IMPORTED_NAMES, value), replace=True, threads=2)
    return parse_position(output), None, ("IMPORT", IMPORTED_NAMES, value, True)


def create_tables(cluster, prefix):
    """Repeats the commit, without --replace, of new names and one contested name until that is free."""
    names = [b"%b-%d" % (prefix, index) for index in range(3000)] + [CONTESTED_NAMES[-1]]
    output = run_successfully(cluster, "import", write_input(cluster, names, prefix), stage=True, threads=2)
    import_id = re.search(r"^\d+$", output, re.MULTILINE)[0]

    def commit_import():
        result = run_command(cluster, "import", commit=import_id)
        assert result.returncode == 0 or "exists" in result.stderr, result.stderr
        return result.returncode == 0 and parse_position(result.stdout + result.stderr)

    return wait_until(commit_import, f"import {import_id} commits"), None, ("IMPORT", names, prefix, False)


def replay_history(writes, reads):
    """Checks every reply against the state at its position. Returns the final state."""
    tables = {}
    events = [(position, code is not None, code, command) for position, code, command in writes]
    events += [(position, True, result, ("ROW.GET", name)) for position, name, result in reads]
    for position, _, result, command in sorted(events, key=lambda event: event[:2]):
        is_read = command[0] == "ROW.GET"
        expected_result = tables.get(command[1], "NOTABLE") if is_read else apply_command(tables, command)
        assert result == expected_result, f"{command!r:.200} at position {position}"
    return tables


def read_all_tables(node):
    client = node.connect()
    names = client.read_latest("TABLE.LIST", "LIMIT", 100_000)
    values = client.read("ROW.MGET", len(names), *(field for name in names for field in (name, KEY)), *LATEST).result
    return dict(zip(names, values, strict=True))


@pytest.mark.page_store
@pytest.mark.history
def test_large_imports_replace_the_tables_that_exist_at_their_position(cluster, pytestconfig):
    seed, is_long = pytestconfig.getoption("--seed"), pytestconfig.getoption("--long")
    options = {"memory_cache": "256MiB", "retention": "2s", "snapshot_timeout": "1s"}
    nodes = [cluster.start_primary(**options), cluster.start_follower(**options)]
    stopped = Event()
    with ThreadPoolExecutor(6) as executor:
        writers = [executor.submit(change_names, nodes[0].port, Random(f"{seed} {n}"), stopped) for n in range(4)]
        readers = [executor.submit(read_contested_tables, node.port, stopped) for node in nodes]
        try:
            values = [b"import%d" % index for index in range(25 if is_long else 3)]
            imports = [run_import(cluster, value) for value in values for run_import in (replace_tables, create_tables)]
        finally:
            stopped.set()
    writes = [write for future in writers for write in future.result()]
    reads = [read for future in readers for read in future.result()]
    print(f"seed {seed}: {len(reads)} reads,", dict(Counter(code for _, code, _ in writes)))
    positions = [position for position, code, _ in writes + imports if code is None]
    assert len(set(positions)) == len(positions), "two commits have the same position"
    assert min(positions) < imports[0][0] < imports[-1][0] < max(positions), "the writes did not overlap the imports"
    expected_tables = replay_history(writes + imports, reads)

    # The primary has the names from its validation, the follower from the log, and a new node from the catalog.
    nodes[0].wait_for_checkpoint(max(positions))
    for node in [*nodes, cluster.start_follower(**options)]:
        assert read_all_tables(node) == expected_tables, f"the tables of {node} differ"
    assert json.loads(run_successfully(cluster, "inspect", "--json", "--verify"))["damage"] == []
