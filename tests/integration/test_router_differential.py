"""A router serves whatever a node serves, however far away the nodes are."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import WAIT, Client, ErrorReply
from harness.router import start_router

CONNECTION_COUNT = 6
PIPELINE_COUNT = 3
STEP_COUNT = 4
KEYS = [f"key{index}" for index in range(12)]


def draw_read(generator, tables):
    table, key = generator.choice(tables), generator.choice(KEYS)
    command = generator.choice(
        [
            ["ROW.GET", table, key],
            ["ROW.MGET", 2, table, key, generator.choice(tables), generator.choice(KEYS)],
            ["ROW.SCAN", table, "FROM", key, "LIMIT", generator.randrange(6)],
            ["ROW.SCAN", table, "REV", "KEYSONLY"],
            ["ROW.COUNT", table],
            ["ROW.GET", table, key, "NO-SUCH-OPTION"],
        ]
    )
    return [*command, *generator.choice([[], ["AFTER", 0], ["LATEST"], ["MAXSTALE", 60_000]]), *WAIT]


def draw_write(generator, tables):
    table, key = generator.choice(tables), generator.choice(KEYS)
    return generator.choice(
        [
            ["ROW.PUT", table, key, generator.randbytes(generator.choice([0, 5, 300, 40_000, 100_000]))],
            ["ROW.PUT", table, key, generator.randrange(10)],
            ["ROW.DEL", table, key],
            ["ROW.INCRBY", table, key, 1],
            ["ROW.CAS", table, key, "ABSENT", "PUT", "first"],
            ["ROW.PUT", table, key],
        ]
    )


def draw_step(generator, tables):
    reads = [draw_read(generator, tables) for _ in range(generator.choice([1, 3, 40]))]
    writes = [draw_write(generator, tables) for _ in range(generator.choice([1, 8]))]
    return generator.choice(
        [
            reads,
            [*writes, *reads],
            [["MULTI"], *writes, [generator.choice(["EXEC", "EXEC", "DISCARD"])]],
            [
                ["SNAPSHOT.BEGIN", *WAIT],
                *([part for part in read if part != "LATEST"] for read in reads),
                ["SNAPSHOT.END"],
            ],
            [["ECHO", "text"], ["EXEC"], ["NO-SUCH-COMMAND"], *writes],
        ]
    )


def remove_positions(command, reply):
    """The two runs use different tables of one database."""
    if isinstance(reply, ErrorReply):
        return reply.code
    if command[0] == "EXEC":
        return len(reply)
    if isinstance(reply, int):
        return "position"
    if command[0] == "ROW.INCRBY" and isinstance(reply, list):
        return reply[1:]
    return reply[2:] if isinstance(reply, list) else reply


def run_requests(port, prefix, seed):
    generator = random.Random(seed)
    tables = [f"{prefix}{seed}:{name}" for name in ["first", "second"]]
    results = []
    with Client(port) as client:
        commands = [["TABLE.CREATE", *tables]]
        for _ in range(PIPELINE_COUNT):
            for _ in range(STEP_COUNT):
                commands += draw_step(generator, [*tables, *tables, *tables, f"{prefix}{seed}:absent"])
            results += map(remove_positions, commands, client.call_pipelined(commands))
            commands = []
    return results


def start_distant_router(cluster, round_trip_s):
    for node in cluster.nodes:
        node.peer_proxy.set_round_trip_time(round_trip_s)
    return start_router(cluster)


@pytest.mark.parametrize("round_trip_ms", [0, 20, 300])
def test_random_requests_get_the_replies_of_a_node(cluster, round_trip_ms):
    primary = cluster.start_primary(use_proxies=True)
    for _ in range(2):
        cluster.start_follower(use_proxies=True)
    router = start_distant_router(cluster, round_trip_ms / 1000)
    seeds = range(round_trip_ms, round_trip_ms + CONNECTION_COUNT)
    with ThreadPoolExecutor(2 * CONNECTION_COUNT) as executor:
        direct = executor.map(lambda seed: run_requests(primary.port, "direct", seed), seeds)
        routed = executor.map(lambda seed: run_requests(router.port, "routed", seed), seeds)
        for expected, actual in zip(direct, routed, strict=True):
            assert actual == expected
            assert not {"UNAVAILABLE", "STALE", "BEHIND"} & {result for result in expected if isinstance(result, str)}


def test_distant_node_serves_a_bound_below_the_round_trip(cluster):
    cluster.start_primary(use_proxies=True).connect().write("TABLE.CREATE", "table")
    client = start_distant_router(cluster, 0.3).connect()
    for _ in range(2):
        assert client.read("ROW.GET", "table", "key", "MAXSTALE", 250, *WAIT).result is None
