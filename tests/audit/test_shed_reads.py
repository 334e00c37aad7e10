"""Open-loop connections that mix snapshots, transactions and reads on a primary beyond its CPU capacity."""

import time
from collections import Counter, deque
from concurrent.futures import ThreadPoolExecutor
from random import Random

import pytest

from harness.client import encode_command, get_error_code
from harness.waiting import TIMEOUT_S

CONNECTION_COUNT = 16
DELETED_ROW_COUNT = 6000
# It steps over the deleted rows: much work for a small request and a small reply.
COSTLY_SCAN = ("ROW.SCAN", "costly", "LIMIT", 1)
OVERLOAD_REFUSAL = "UNAVAILABLE the node is overloaded"


class OpenLoopSession:
    """Increments its own counter with transactions, and knows the right reply to each request."""

    def __init__(self, client, key, random):
        self.counts = Counter()
        self._client = client
        self._key = key
        self._random = random
        self._sent_value = 0
        self._unanswered = deque()
        self._value = 0
        self._position = 0
        self._snapshot = None

    def send_round(self):
        get = ("ROW.GET", "counters", self._key)
        reads = [self._random.choice([COSTLY_SCAN, COSTLY_SCAN, get]) for _ in range(30)]
        draw = self._random.random()
        if draw < 0.05:
            increment = ("ROW.CAS", *get[1:], "EXPECT", self._sent_value, "PUT", self._sent_value + 1)
            # A read aborts its transaction, whether or not the node refuses reads.
            self.send_commands([("MULTI",), increment, get, ("EXEC",), *reads])
        elif draw < 0.07:
            increment = ("ROW.CAS", *get[1:], "EXPECT", self._sent_value, "PUT", self._sent_value + 1)
            self._sent_value += 1
            self.send_commands([("MULTI",), increment, ("EXEC",), *reads])
        elif draw < 0.5:
            self.send_commands([("SNAPSHOT.BEGIN",), *reads, ("SNAPSHOT.END",)])
        else:
            self.send_commands(reads)

    def send_commands(self, commands):
        self._unanswered.extend(commands)
        self._client.socket.sendall(b"".join(map(encode_command, commands)))

    def check_replies(self):
        """Returns after the reply to PING."""
        while (reply := self._client.receive()) != "PONG":
            command = self._unanswered.popleft()
            if command[0] == "MULTI":
                assert reply == "OK"
                self._check_transaction()
            elif command[0] == "SNAPSHOT.END":
                assert reply == "OK"
                self._snapshot = None
            elif command[0] == "SNAPSHOT.BEGIN":
                assert get_error_code(reply) is None, reply
                self._advance_position(reply[0])
                self._snapshot = reply[:2]
            else:
                self._check_read(command, reply)
        assert list(self._unanswered) == [("PING",)]

    def _check_transaction(self):
        assert self._client.receive() == "QUEUED"
        self._unanswered.popleft()
        reply = self._client.receive()
        if self._unanswered.popleft() == ("EXEC",):
            assert get_error_code(reply) is None, reply
            self._advance_position(reply[0])
            self._value += 1
            self.counts["commit"] += 1
        else:
            self._unanswered.popleft()
            assert [get_error_code(reply), get_error_code(self._client.receive())] == ["ERR", "EXECABORT"]
            self.counts["abort"] += 1

    def _check_read(self, command, reply):
        if get_error_code(reply):
            assert reply.text == OVERLOAD_REFUSAL
            self.counts["refusal in a snapshot" if self._snapshot else "refusal"] += 1
            return
        assert reply[2] == ([b"last", b"value"] if command == COSTLY_SCAN else b"%d" % self._value)
        assert self._snapshot in (None, reply[:2])
        self._advance_position(reply[0])
        self.counts["read"] += 1

    def _advance_position(self, position):
        assert position >= self._position
        self._position = position


@pytest.mark.history
def test_refusals_for_overload_leave_snapshots_and_transactions_intact(cluster, pytestconfig):
    seed, is_long = pytestconfig.getoption("--seed"), pytestconfig.getoption("--long")
    primary = cluster.start_primary(checkpoint_interval="1h", threads=1, write_timeout="1m")
    writer = primary.connect()
    keys = [f"counter{index}" for index in range(CONNECTION_COUNT)]
    writer.write("TABLE.CREATE", "costly", "counters")
    writer.write("ROW.PUT", "counters", *(field for key in keys for field in (key, 0)))
    writer.write("ROW.PUT", "costly", "last", "value")
    writer.write("ROW.DEL", "costly", *(f"deleted{index}" for index in range(DELETED_ROW_COUNT)))
    sessions = [OpenLoopSession(primary.connect(), key, Random(f"{seed} {key}")) for key in keys]
    min_counts = Counter({"read": 100, "refusal": 100, "refusal in a snapshot": 100, "commit": 10, "abort": 10})
    if is_long:
        min_counts["commit"] = 500

    with ThreadPoolExecutor(len(sessions)) as executor:
        futures = [executor.submit(session.check_replies) for session in sessions]
        deadline = time.monotonic() + TIMEOUT_S
        while (
            any(sum(session.counts[name] for session in sessions) < count for name, count in min_counts.items())
            and time.monotonic() < deadline
            and not any(future.done() for future in futures)
        ):
            for session in sessions:
                session.send_round()
            time.sleep(0.005)
        for session in sessions:
            session.send_commands([("PING",)])
    for future in futures:
        future.result()

    counts = sum((session.counts for session in sessions), Counter())
    print(f"seed {seed}", dict(counts))
    assert counts >= min_counts
    assert primary.get_info()["reads_shed_total"] == counts["refusal"] + counts["refusal in a snapshot"]
    for key, session in zip(keys, sessions, strict=True):
        assert writer.read_latest("ROW.GET", "counters", key) == b"%d" % session.counts["commit"]
