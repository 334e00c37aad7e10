"""Seeded generators of requests. Each one uses only the tables whose names start with its `group`."""

import itertools
from collections.abc import Iterator
from random import Random
from typing import Any

from audit.history import MAX_KEY_BYTES, MAX_VALUE_BYTES, Command, Executor, Request

EDGE_KEYS = [
    *[b"", b"\0", b"\0\0", b"a", b"a\0", b"a\xff", b"a\xff\xff", b"b", b"\x7f", b"\x80", b"\xff", b"\xff\xff"],
    *[b"\r\n", b"REV", b"k", b"k01", b"l" * (MAX_KEY_BYTES - 1), b"l" * MAX_KEY_BYTES, b"\xff" * MAX_KEY_BYTES],
]
BULK_KEY_COUNT = 1500
LONG_KEY_COUNT = 40
INITIAL_BALANCE = 1000
COUNTER_KEY_COUNT = 13
SLICED_INCREMENT_COUNT = 2100
COLD_KEYS = [b"%05d" % index for index in range(16_000)]
HOT_KEYS = COLD_KEYS[::200]  # Each is in another leaf.
ACCOUNT_KEYS = [b"account-%d" % index for index in range(4)]


def make_write(*commands: Command) -> Request:
    return Request(list(commands), is_transaction=len(commands) > 1)


class MixedRequests:
    """Every command, on a few tables that are created, renamed, truncated and dropped all the time."""

    def __init__(self, group: bytes, seed: str) -> None:
        self.group = group
        self.random = Random(seed)
        self._stable_table = group + b"stable"
        # Its rows are never replaced, so a lost or wrongly applied transaction is still visible at the end.
        self._receipt_table = group + b"receipts"
        self._volatile_tables = [group + name for name in (b"", b"\0\r\n", b"\xff", b"t".ljust(255 - len(group), b"t"))]
        self.tables = [self._stable_table, self._receipt_table, *self._volatile_tables]
        self._unique_ids: Iterator[bytes] = (f"{seed}/{index}".encode() for index in itertools.count())

    def make_setup(self) -> Request:
        return make_write(("TABLE.CREATE", *self.tables))

    def make_tables(self) -> dict[bytes, dict[bytes, bytes]]:
        """Returns the contents of an import."""
        names = self.random.sample([self._stable_table, *self._volatile_tables], self.random.choice([1, 1, 2, 4]))
        return {
            name: {self._choose_key(): self._make_value() for _ in range(self.random.choice([0, 3, 300, 3000]))}
            for name in names
        }

    def make_get(self) -> Request:
        return Request([("ROW.GET", self._choose_table(), self._choose_key())])

    def make_pipeline(self, connection: Executor) -> list[Request]:
        if self.random.random() < 0.15:
            return self._make_compare_and_swap(connection)
        return [
            self.make_read() if self.random.random() < 0.35 else self._make_write()
            for _ in range(self.random.choice([1, 1, 2, 4]))
        ]

    def make_read(self) -> Request:
        command: Command
        match self.random.choice(["get", "get", "mget", "scan", "scan", "scan", "list"]):
            case "get":
                return self.make_get()
            case "mget":
                pairs = [(self._choose_table(), self._choose_key()) for _ in range(self.random.choice([1, 3, 20]))]
                command = ("ROW.MGET", len(pairs), *itertools.chain(*pairs))
            case "scan":
                clauses: list[Command] = [("FROM", self._choose_key()), ("TO", self._choose_key()), ("REV",)]
                clauses += [("PREFIX", self._choose_key()[: self.random.choice([1, 3, 4, MAX_KEY_BYTES])])]
                clauses += [("LIMIT", self.random.choice([1, 2, 20, 300]))]
                chosen = self.random.sample(clauses, self.random.randint(0, len(clauses)))
                command = ("ROW.SCAN", self._choose_table(), *itertools.chain(*chosen))
            case _:
                command = ("TABLE.LIST", "FROM", self._choose_table(), "LIMIT", self.random.randint(1, 7))
                command = (*command[: self.random.choice([1, 3, 5])], "PREFIX", self.group)
        return Request([command])

    def _choose_table(self) -> bytes:
        return self._stable_table if self.random.random() < 0.4 else self.random.choice(self._volatile_tables)

    def _choose_key(self) -> bytes:
        draw = self.random.random()
        if draw < 0.3:
            return self.random.choice(EDGE_KEYS)
        if draw < 0.35:  # A long common prefix gives interior pages their largest separators.
            return (b"%02d" % self.random.randrange(LONG_KEY_COUNT)).rjust(MAX_KEY_BYTES, b"m")
        return b"k%04d" % int(BULK_KEY_COUNT * self.random.random() ** 3)

    def _make_value(self) -> bytes:
        sizes, weights = [0, 30, 600, 5000, 70_000, 1 << 20, MAX_VALUE_BYTES], [5, 40, 50, 4, 0.3, 0.01, 0.002]
        size = self.random.choices(sizes, weights)[0]
        return (next(self._unique_ids) + self.random.randbytes(size))[:size]

    def _make_command(self) -> Command:
        table, volatile_table = self._choose_table(), self.random.choice(self._volatile_tables)
        first_index = self.random.randrange(BULK_KEY_COUNT)
        key_range = [b"k%04d" % (index % BULK_KEY_COUNT) for index in range(first_index, first_index + 150)]
        weights = {"put": 40, "put_range": 4, "delete": 10, "delete_range": 2, "cas": 10}
        weights |= {"create": 10, "drop": 2, "rename": 10, "truncate": 1}
        match self.random.choices(list(weights), list(weights.values()))[0]:
            case "put" | "put_range" as name:
                keys = key_range if name == "put_range" else self._choose_keys()
                return ("ROW.PUT", table, *(part for key in keys for part in (key, self._make_value())))
            case "delete" | "delete_range" as name:
                return ("ROW.DEL", table, *(key_range if name == "delete_range" else self._choose_keys()))
            case "cas":
                condition = self.random.choice([("ABSENT",), ("EXPECT", b"")])
                return ("ROW.CAS", table, self._choose_key(), *condition, *self._choose_action())
            case "create":
                return ("TABLE.CREATE", *self.random.choices(self._volatile_tables, k=self.random.choice([1, 1, 2])))
            case "drop":
                return ("TABLE.DROP", *self.random.choices(self._volatile_tables, k=self.random.choice([1, 1, 2])))
            case "rename":
                return ("TABLE.RENAME", volatile_table, self.random.choice(self._volatile_tables))
        return ("TABLE.TRUNCATE", volatile_table)

    def _choose_keys(self) -> list[bytes]:
        return [self._choose_key() for _ in range(self.random.randint(1, 4))]

    def _choose_action(self) -> Command:
        return ("DEL",) if self.random.random() < 0.3 else ("PUT", self._make_value())

    def _make_write(self) -> Request:
        if self.random.random() < 0.5:
            request = make_write(self._make_command())
        else:
            commands = [self._make_command() for _ in range(self.random.randint(1, 3))]
            index = self.random.randint(0, len(commands))
            commands[index:index] = self._make_schema_sequence() if self.random.random() < 0.15 else []
            request = make_write(*commands, ("ROW.PUT", self._receipt_table, next(self._unique_ids), b""))
        if self.random.random() < 0.01:
            request.commands[-1] = ("ROW.PUT", self._stable_table, b"a", b"invalid", bytes(MAX_KEY_BYTES + 1), b"")
            request.is_invalid = True
        return request

    def _make_schema_sequence(self) -> list[Command]:
        """Commands that depend on the earlier ones of their transaction."""
        first, second = self.random.sample(self._volatile_tables, 2)
        temporary, key, value = self.group + b"temporary", self._choose_key(), self._make_value()
        swap = [("TABLE.RENAME", *pair) for pair in [(first, temporary), (second, first), (temporary, second)]]
        put, insert = ("ROW.PUT", first, key, value), ("ROW.CAS", first, key, "ABSENT", "PUT", self._make_value())
        sequences: list[list[Command]] = [
            [*swap],
            [put, *swap, ("ROW.CAS", second, key, "EXPECT", value, "DEL")],
            [put, ("TABLE.TRUNCATE", first), insert],
            [put, ("TABLE.DROP", first), ("TABLE.CREATE", first), insert],
            [("TABLE.CREATE", temporary), ("ROW.PUT", temporary, key, value), ("TABLE.DROP", temporary)],
        ]
        return self.random.choice(sequences)

    def _make_compare_and_swap(self, connection: Executor) -> list[Request]:
        table, key = self._choose_table(), self._choose_key()
        value = connection.execute_request(Request([("ROW.GET", table, key)])).result
        condition = ("EXPECT", value) if isinstance(value, bytes) else ("ABSENT",)
        return [make_write(("ROW.CAS", table, key, *condition, *self._choose_action()))]


class BankRequests:
    """Contended ROW.CAS: a counter, and transfers between the accounts of two tables."""

    def __init__(self, group: bytes, seed: str) -> None:
        self.group = group
        self.random = Random(seed)
        self.tables = [group + b"checking", group + b"savings", group + b"counters"]
        self._accounts = list(itertools.product(self.tables[:2], ACCOUNT_KEYS))
        self._counter = (self.tables[2], b"counter")

    def make_setup(self) -> Request:
        balances = [("ROW.PUT", *account, b"%d" % INITIAL_BALANCE) for account in self._accounts]
        return make_write(("TABLE.CREATE", *self.tables), *balances, ("ROW.PUT", *self._counter, b"0"))

    def make_read(self) -> Request:
        return make_multi_get([*self._accounts, self._counter])

    def make_get(self) -> Request:
        return Request([("ROW.GET", *self.random.choice([*self._accounts, self._counter]))])

    def make_pipeline(self, connection: Executor) -> list[Request]:
        amount = self.random.randint(1, 100)
        source, target = self.random.sample(self._accounts, 2)
        changes = self.random.choice([{self._counter: 1}, {source: -amount, target: amount}])
        read = connection.execute_request(make_multi_get(list(changes)))
        if read.code != "OK":
            return [self.make_read()]
        commands: list[Any] = [
            ("ROW.CAS", *row, "EXPECT", value, "PUT", b"%d" % (int(value) + change))
            for (row, change), value in zip(changes.items(), read.result, strict=True)
        ]
        return [make_write(*commands), self.make_read()]


class ColdRequests:
    """One table of 8 MB. Most requests use a few rows, whose leaves exceed the memory cache although they do not."""

    def __init__(self, group: bytes, seed: str) -> None:
        self.group = group
        self.random = Random(seed)
        self.tables = [group + b"rows"]

    def make_setup(self) -> Request:
        return make_write(("TABLE.CREATE", *self.tables), self._make_put(COLD_KEYS))

    def make_get(self) -> Request:
        return Request([("ROW.GET", self.tables[0], self._choose_key())])

    def make_read(self) -> Request:
        match self.random.choice(["get", "get", "mget", "mget", "scan", "keys"]):
            case "get":
                return self.make_get()
            case "mget":
                return make_multi_get([(self.tables[0], self._choose_key()) for _ in range(10)])
            case "keys":
                name, *clauses = self.random.choice([("ROW.COUNT",), ("ROW.SCAN", "KEYSONLY")])
                return Request([(name, self.tables[0], "PREFIX", self._choose_key()[:4], *clauses)])
        return Request([("ROW.SCAN", self.tables[0], "FROM", self._choose_key(), "LIMIT", 20)])

    def make_pipeline(self, connection: Executor) -> list[Request]:
        """The writes of ranges cause merges, which replace the packs."""
        table, key, draw = self.tables[0], self._choose_key(), self.random.random()
        command: Command
        if draw < 0.2:
            value = connection.execute_request(Request([("ROW.GET", table, key)])).result
            condition = ("EXPECT", value) if isinstance(value, bytes) else ("ABSENT",)
            command = ("ROW.CAS", table, key, *condition, "PUT", self._make_value())
        elif draw < 0.3:
            command = ("ROW.DEL", table, key)
        else:
            command = self._make_put(COLD_KEYS[int(key) :][: 150 if draw < 0.4 else 1])
        return [make_write(command), self.make_read()]

    def _choose_key(self) -> bytes:
        return self.random.choice(HOT_KEYS if self.random.random() < 0.8 else COLD_KEYS)

    def _make_value(self) -> bytes:
        """Equal lengths give the pages of a copied database the same offsets. The padding makes them compressible."""
        return self.random.randbytes(300).ljust(500)

    def _make_put(self, keys: list[bytes]) -> Command:
        return ("ROW.PUT", self.tables[0], *(part for key in keys for part in (key, self._make_value())))


class CounterRequests:
    """Long pipelines of increments, transactions, snapshots and reads. Each increment reveals a repeated or lost one.

    The tables have different preferred followers, so a router spreads one pipeline over several nodes.
    """

    def __init__(self, group: bytes, seed: str) -> None:
        self.group = group
        self.random = Random(seed)
        self.tables = [group + b"counters-%d" % index for index in range(6)]
        self._chain_key = b"chain/" + seed.encode()

    def make_setup(self) -> Request:
        return make_write(("TABLE.CREATE", *self.tables))

    def make_get(self) -> Request:
        return Request([("ROW.GET", *self._choose_row())])

    def make_read(self) -> Request:
        table, key = self._choose_row()
        clauses: list[Command] = [("FROM", key), ("TO", self._choose_row()[1]), ("PREFIX", key[:1])]
        match self.random.choice(["get", "get", "mget", "count", "scan"]):
            case "get":
                return self.make_get()
            case "mget":
                return make_multi_get([self._choose_row() for _ in range(5)])
            case "count":
                name = "ROW.COUNT"
            case _:
                name, clauses = "ROW.SCAN", [*clauses, ("KEYSONLY",), ("REV",), ("LIMIT", self.random.randint(1, 9))]
        chosen = self.random.sample(clauses, self.random.randint(0, len(clauses)))
        return Request([(name, table, *itertools.chain(*chosen))])

    def make_pipeline(self, connection: Executor) -> list[Request]:
        """The replay's search is exponential in the number of independent indeterminate writes, so those are few."""
        segments = [[self._make_write()] for _ in range(self.random.randint(1, 3))]
        segments += [[self.make_read()] for _ in range(self.random.choice([0, 2, 10, 40]))]
        if self.random.random() < 0.3:
            segments += [[Request([("SNAPSHOT.BEGIN",)]), self.make_read(), Request([("SNAPSHOT.END",)])]]
        if self.random.random() < 0.2:
            segments[0] = self._make_chain()
        self.random.shuffle(segments)
        return list(itertools.chain(*segments))

    def _choose_row(self) -> tuple[bytes, bytes]:
        return self.random.choice(self.tables), b"%d" % self.random.randrange(COUNTER_KEY_COUNT)

    def _make_command(self) -> Command:
        table, key = self._choose_row()
        match self.random.choices(["increment", "delete", "put", "put_large"], [16, 3, 1, 0.2])[0]:
            case "increment":
                bounds = self.random.choice([(), (), ("MIN", -1000), ("MAX", 1000, "MIN", -1000)])
                return ("ROW.INCRBY", table, key, self.random.randint(-1000, 1000), *bounds)
            case "delete":
                return ("ROW.DEL", table, key, key + b"/large")
            case "put":
                return ("ROW.PUT", table, key, b"%d" % self.random.randrange(1000))
        return ("ROW.PUT", table, key + b"/large", self.random.randbytes(70_000))

    def _make_write(self) -> Request:
        if self.random.random() < 0.005:  # The primary validates it in slices, between the other writes.
            return make_write(*(("ROW.INCRBY", *self._choose_row(), 1) for _ in range(SLICED_INCREMENT_COUNT)))
        request = make_write(*(self._make_command() for _ in range(self.random.choice([1, 1, 2, 4]))))
        request.is_interactive = request.is_transaction and self.random.random() < 0.5
        return request

    def _make_chain(self) -> list[Request]:
        """Each write commits only directly after its predecessor."""
        table, values = self.tables[0], [self.random.randbytes(8) for _ in range(self.random.choice([3, 12]))]
        swaps = [
            ("ROW.CAS", table, self._chain_key, "EXPECT", old, "PUT", new) for old, new in itertools.pairwise(values)
        ]
        return [make_write(command) for command in [("ROW.PUT", table, self._chain_key, values[0]), *swaps]]


def make_multi_get(rows: list[tuple[bytes, bytes]]) -> Request:
    return Request([("ROW.MGET", len(rows), *itertools.chain(*rows))])


Requests = MixedRequests | BankRequests | ColdRequests | CounterRequests
