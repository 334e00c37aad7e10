"""The Python client's sessions and snapshots across forks, signal handlers, errors and restored copies."""

import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import fstore
from harness.process import run_program
from harness.store import format_store_url
from harness.transfer import run_successfully
from harness.waiting import TIMEOUT_S, wait_until

FORKING_PROGRAM = """
session.put(table, "key", "old")
with session.open_snapshot() as snapshot:
    if os.fork() == 0:
        try:
            snapshot.get(table, "key")
        except fstore.SnapshotLostError:
            print("lost")
        sys.exit()
    os.wait()
    session.put(table, "key", "new")
    print(snapshot.get(table, "key").decode())
"""

# The trace function uses the session at one step of a write, as a signal handler could, and then at the next step.
INTERRUPTED_PROGRAM = """
def interrupt_session(frame, event, argument):
    if frame.f_code.co_filename != fstore.session.__file__:
        return None
    if next(step_indexes) == interrupted_index:
        if is_forked and os.fork() != 0:
            assert os.wait()[1] == 0
        else:
            positions.append(session.put(table, "key", "value"))
            if is_forked:
                os._exit(0)
    return interrupt_session

for interrupted_index in itertools.count():
    positions, step_indexes = [], itertools.count()
    sys.settrace(interrupt_session)
    positions.append(session.put(table, "key", "value"))
    sys.settrace(None)
    assert session.position == max(positions)
    if next(step_indexes) <= interrupted_index:
        break
print(interrupted_index > 5)
"""

FAILING_HANDLER_PROGRAM = """
def raise_error(*_):
    raise fstore.UnavailableError("the handler's own request has failed")

signal.signal(signal.SIGUSR1, raise_error)
Path(pid_path).write_text(str(os.getpid()))
try:
    session.create_tables(table)
except fstore.Error as error:
    print(type(error).__name__)
"""


def create_client(node):
    return fstore.Client([node.address], read_timeout=TIMEOUT_S, retry_timeout=TIMEOUT_S, write_timeout=TIMEOUT_S)


def run_with_session(program, node, table):
    prologue = f"""
import itertools, os, signal, sys
sys.path.insert(0, {str(Path(fstore.__file__).parents[1])!r})
import fstore
from pathlib import Path
signal.alarm(60)
os.register_at_fork(after_in_child=lambda: signal.alarm(60))
session, table = fstore.Client({node.address!r}, read_timeout=60, write_timeout=60).create_session(), {table!r}
"""
    result = run_program(sys.executable, "-c", prologue + program)
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout.split()


def test_forked_child_neither_uses_nor_ends_the_snapshot_of_its_parent(primary, table):
    assert run_with_session(FORKING_PROGRAM, primary, table) == ["lost", "old"]


@pytest.mark.parametrize("is_forked", [False, True], ids=["signal handler", "forked child"])
def test_session_is_usable_wherever_a_request_is_interrupted(primary, table, is_forked):
    assert run_with_session(f"is_forked = {is_forked}" + INTERRUPTED_PROGRAM, primary, table) == ["True"]


def test_write_that_the_error_of_a_signal_handler_interrupts_is_not_sent_again(cluster, tmp_path):
    primary, pid_path = cluster.start_primary(), tmp_path / "pid"
    cluster.store.pause()
    with ThreadPoolExecutor(1) as executor:
        output = executor.submit(
            run_with_session, f"pid_path = '{pid_path}'" + FAILING_HANDLER_PROGRAM, primary, "table"
        )
        primary.wait_for_info(writes_total=1)
        os.kill(int(pid_path.read_text()), signal.SIGUSR1)
        assert output.result() == ["IndeterminateError"]
    assert primary.has_info(writes_total=1)


@pytest.mark.parametrize("is_named", [True, False])
def test_snapshot_rejects_a_reply_at_another_position(primary, table, is_named):
    with create_client(primary) as client, (session := client.create_session()).open_snapshot() as snapshot:
        snapshot._connection.execute([("SNAPSHOT.END",)])
        session.put(table, "key", "new")
        if not is_named:
            snapshot._name_option = ()  # As with a server of 0.4.0.
        message = "EXPIRED" if is_named else f"expected {snapshot.position}"
        for name in [table, table + "-missing"]:
            with pytest.raises(fstore.SnapshotLostError, match=message):
                snapshot.get(name, "key")


def test_snapshot_is_lost_once_it_exceeds_max_staleness(primary, table):
    with create_client(primary) as client, client.create_session(max_staleness=1).open_snapshot() as snapshot:
        client.create_session().put(table, "key", "new")
        with pytest.raises(fstore.SnapshotLostError, match="STALE"):
            wait_until(lambda: snapshot.get(table, "key"), "the read is refused")


def test_failed_increment_advances_the_session(primary, writer, table):
    position = writer.write("ROW.PUT", table, "key", "text")
    with create_client(primary) as client:
        session = client.create_session()
        with pytest.raises(fstore.RequestError, match="not an integer"):
            session.increment(table, "key")
        assert session.position >= position


def test_session_cannot_write_on_a_copy_that_lacks_its_writes(cluster):
    writer = cluster.start_primary().connect()
    copied_position = writer.write("TABLE.CREATE", "table")
    copy_url = format_store_url(cluster.store_port) + "-copy"
    run_successfully(cluster, "copy", to=copy_url)
    lost_position = writer.write("ROW.PUT", "table", "key", "lost")
    with create_client(cluster.start_primary(store=copy_url)) as client:
        session = client.create_session(str(lost_position))
        for _ in range(2):
            with pytest.raises(fstore.DivergedError):
                session.increment("table", "count")
        assert client.create_session(str(copied_position)).increment("table", "count") == 1


@pytest.mark.page_store
def test_reads_that_need_a_proof_of_freshness_succeed_without_wait(cluster):
    cluster.start_store("s3-express")
    with fstore.Client(cluster.start_primary().address, wait=0, retry_timeout=20) as client:
        for latest in [False, True]:
            assert list(client.create_session().iterate_tables(latest=latest)) == []
