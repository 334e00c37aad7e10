"""Takes every command through each situation, directly and through a router."""

import json
import signal
import socket
from contextlib import closing, suppress

import command_table
import pytest
from command_table import KEY, ROWS, Kind

from harness.client import WAIT, encode_command, get_error_code
from harness.router import spawn_router
from harness.security import SecureCluster, format_generated_user_line, get_password, wait_for_log
from harness.transfer import run_command, run_successfully
from harness.waiting import wait_until

READ_KINDS = (Kind.READ, Kind.STRING_READ, Kind.LOG)
FUTURE_POSITION = 1 << 62
LONG_WAIT = ("WAIT", 3_600_000)
USERS = [f"user{index}" for index in range(len(ROWS))]


class Call:
    """The command of `row`, on a connection of its own."""

    def __init__(self, row, user, client):
        self.row, self.user, self.client = row, user, client
        self.table = f"{user}:0"
        self.position = 0

    def get_commands(self, *options):
        values = {
            command_table.USER: self.user,
            command_table.PASSWORD: get_password(self.user),
            command_table.TABLE: self.table,
            command_table.NEW_TABLE: f"{self.user}:new",
            command_table.PREFIX: f"{self.user}:",
            command_table.POSITION: self.position,
            command_table.CURSOR: self.position - 1,
        }
        commands = [*self.row.earlier_commands, [*self.row.arguments, *options]]
        return [[values.get(argument, argument) for argument in command] for command in commands]

    def get_fresh_commands(self):
        """They see the row KEY."""
        return self.get_commands(*{Kind.READ: ("AFTER", self.position, *WAIT), Kind.LOG: WAIT}.get(self.row.kind, ()))

    def get_waiting_commands(self):
        """Those that can wait do so for an hour, and then get BEHIND."""
        self.position = FUTURE_POSITION
        options = {Kind.READ: ("AFTER", FUTURE_POSITION, *LONG_WAIT), Kind.LOG: LONG_WAIT}
        return self.get_commands(*options.get(self.row.kind, ()))

    def send_commands(self, commands):
        self.client.socket.sendall(b"".join(map(encode_command, commands)))

    def receive_reply(self):
        """Returns the first error, or else the last reply."""
        replies = [self.client.receive() for _ in range(len(self.row.earlier_commands) + 1)]
        return next(filter(get_error_code, replies), replies[-1])


class Deployment:
    """A primary, optionally a follower, and a router if `is_routed`. Clients connect to the last of these."""

    def __init__(self, secure, is_routed):
        self.secure, self.cluster, self.is_routed = secure, secure.cluster, is_routed
        self.logins = {user: format_generated_user_line(user, "", get_password(user)).strip() for user in USERS}
        self.set_rights("write={user}:* strings={user} monitor promote purge import export replicate")

    def set_rights(self, rights):
        for user, login in self.logins.items():
            self.secure.user_lines[user] = f"{login} {rights.format(user=user)}\n"
        self.secure.write_users_file()

    def start(self, has_follower=False, **options):
        """Returns the calls of all rows, whose tables are empty."""
        self.primary = self.server = self.secure.start_primary(create_history="1h", **options)
        if has_follower:
            self.server = self.secure.start_follower(promotable=False)
        if self.is_routed:
            router_options = self.secure.get_node_options() | {"users_file": False}
            self.server = spawn_router(self.cluster, [node.address for node in self.cluster.nodes], **router_options)
        self.admin = self.secure.connect(self.primary.port, "admin")
        self.admin.write("TABLE.CREATE", *(f"{user}:0" for user in USERS))
        self.wait_until_serving()
        clients = [self.secure.connect(self.server.port, user) for user in USERS]
        return list(map(Call, ROWS, USERS, clients))

    def wait_until_serving(self):
        def is_serving():
            with self.secure.connect(self.server.port) as client:
                commands = [["AUTH", "admin", get_password("admin")], ["TABLE.LIST", "LATEST"]]
                return not any(map(get_error_code, client.call_pipelined(commands)))

        wait_until(is_serving, f"{self.server} serves")

    def put_rows(self, calls, value=b"1"):
        position = self.admin.call_transaction(*(["ROW.PUT", call.table, KEY, value] for call in calls))[0]
        for call in calls:
            call.position = position

    def check_codes(self, calls, replies, get_fault_code):
        """`get_fault_code(row)` is the error that the situation causes, or None if the command is unaffected."""

        def get_expected_code(row):
            return "ERR" if self.is_routed and not row.is_routed else get_fault_code(row) or row.error

        mismatches = {
            call.row.name: (get_expected_code(call.row), f"{reply!r:.200}")
            for call, reply in zip(calls, replies, strict=True)
            if get_error_code(reply) != get_expected_code(call.row)
        }
        assert not mismatches, f"expected codes and replies: {mismatches}"


@pytest.fixture(params=[False, True], ids=["direct", "routed"])
def deployment(request, cluster):
    cluster.uses_log_nodes = False
    with closing(SecureCluster(cluster)) as secure:
        yield Deployment(secure, request.param)


def execute_calls(calls, get_commands=Call.get_fresh_commands):
    for call in calls:
        call.send_commands(get_commands(call))
    return [call.receive_reply() for call in calls]


def contains_value(reply, value):
    return any(contains_value(element, value) for element in reply) if isinstance(reply, list) else reply == value


@pytest.mark.log_nodes
def test_every_command_has_a_row(cluster):
    names = {name.decode().upper() for name in cluster.start_primary().connect().call("COMMAND", "LIST")}
    assert {name for row in ROWS for name in row.name.split()} == names


def test_lagging_follower(deployment):
    """A read has the preceding write: by its token on the follower, and without one through the router."""
    calls = deployment.start(has_follower=True, use_proxies=True)
    deployment.primary.peer_proxy.set_round_trip_time(0.1)
    for call in calls:
        if call.row.kind not in READ_KINDS or (deployment.is_routed and not call.row.is_routed):
            continue
        primary_call = Call(call.row, call.user, deployment.secure.connect(deployment.primary.port, call.user))
        writer = call.client if deployment.is_routed else primary_call.client
        call.position = primary_call.position = writer.write("ROW.PUT", call.table, KEY, 1)
        omits_token = deployment.is_routed and call.row.kind == Kind.READ
        [reply] = execute_calls([call], (lambda c: c.get_commands(*WAIT)) if omits_token else Call.get_fresh_commands)
        [expected_reply] = execute_calls([primary_call])
        if call.row.kind == Kind.READ:
            del reply[1], expected_reply[1]  # The checkpoint.
        assert (reply, get_error_code(reply)) == (expected_reply, None), call.row.name

    calls = [call for call in calls if call.row.kind not in READ_KINDS]
    deployment.put_rows(calls)

    def get_fault_code(row):
        if deployment.is_routed:
            return None
        return "READONLY" if row.kind == Kind.WRITE else "ERR" if row.name == "PROMOTE" else None

    deployment.check_codes(calls, execute_calls(calls), get_fault_code)


@pytest.mark.page_store
def test_lost_position(deployment):
    """A routed connection outlives the repair. A direct client reconnects, and has only its token."""
    calls = deployment.start()
    cluster, primary = deployment.cluster, deployment.primary
    deployment.put_rows(calls)
    wait_until(lambda: deployment.admin.get_info()["checkpoint_position"] >= calls[0].position, "a checkpoint has them")
    cluster.page_store.set_faults({"fault": "stall", "methods": ["PUT"], "key_contains": "/packs/"})
    deployment.admin.write("ROW.PUT", calls[0].table, KEY, "lost value")
    lost_position = deployment.admin.write("ROW.PUT", calls[0].table, KEY, 1)
    for call in calls:
        call.position = call.client.read("ROW.GET", call.table, KEY, "AFTER", lost_position, *WAIT).position
    lost_key = next(key for key in cluster.store.list_objects("log/") if b"lost value" in cluster.store.get_object(key))
    primary.kill()
    cluster.page_store.set_faults()
    cluster.store.delete_object(lost_key)
    run_successfully(cluster, "repair", apply=True, accept_data_loss=True)
    primary.restart()
    deployment.secure.wait_for_info(primary, state="serving", role="primary")
    deployment.wait_until_serving()
    if deployment.is_routed:
        deployment.admin = deployment.secure.connect(deployment.server.port, "admin")
        wait_until(lambda: deployment.admin.call("SET", KEY, 1) == "OK", "the router has the primary")
        deployment.put_rows(calls)  # So the tokens are valid.
    else:
        for call in calls:
            call.client = deployment.secure.connect(primary.port, call.user)
    lost_kinds = READ_KINDS if deployment.is_routed else (Kind.READ, Kind.LOG)
    deployment.check_codes(calls, execute_calls(calls), lambda row: "DIVERGED" if row.kind in lost_kinds else None)


def get_code_after_wait(row):
    return "BEHIND" if row.kind in (Kind.READ, Kind.LOG) else None


def test_client_that_closes(deployment):
    """It gets its reply without the long wait, and its connection ends."""
    calls = deployment.start()
    deployment.put_rows(calls)
    for call in calls:
        call.send_commands(call.get_waiting_commands())
        socket.socket.shutdown(call.client.socket, socket.SHUT_WR)  # That of a TLS socket would end the decryption.
    deployment.check_codes(calls, [call.receive_reply() for call in calls], get_code_after_wait)
    assert [call.row.name for call in calls if call.client.stream.read()] == []


def test_drain(deployment):
    """Each request that was received before SIGTERM is answered. A stopping primary accepts no write."""
    calls = deployment.start(drain_period=0)
    deployment.put_rows(calls)
    for call in calls:
        call.send_commands(
            [["PING"], ["TABLE.LIST", "AFTER", FUTURE_POSITION, *LONG_WAIT], *call.get_waiting_commands()]
        )
        assert call.client.receive() == "PONG"
    deployment.server.send_signal(signal.SIGTERM)
    assert {get_error_code(call.client.receive()) for call in calls} == {"BEHIND"}
    replies = [call.receive_reply() for call in calls]

    def get_fault_code(row):
        if not deployment.is_routed and (row.kind == Kind.WRITE or row.name == "PROMOTE"):
            return "READONLY" if row.kind == Kind.WRITE else "UNAVAILABLE"
        return get_code_after_wait(row)

    deployment.check_codes(calls, replies, get_fault_code)
    for call in calls:
        call.client.close()
    assert deployment.server.wait_for_exit() == 0


def test_changed_rights(deployment):
    calls = deployment.start()
    deployment.put_rows(calls)
    for call in calls:
        call.client.read("ROW.GET", call.table, KEY, *WAIT)
    deployment.set_rights("read=other:*")
    wait_for_log(deployment.primary, "reloaded the users")
    wait_until(lambda: get_error_code(calls[-1].client.call("ROW.GET", calls[-1].table, KEY)), "the change is complete")
    deployment.check_codes(calls, execute_calls(calls), lambda row: "NOPERM" if row.needs_right else None)


def test_limits_of_a_tenant(deployment):
    tenants_path = deployment.cluster.directory / "tenants"
    tenants_path.write_text("* read-bytes=1 write-bytes=1 schema-changes=1\n")
    calls = deployment.start(tenants_file=tenants_path)
    deployment.put_rows(calls, bytes(1000))
    for call in calls:
        tables = [f"{call.user}:table{index}" for index in range(200)]
        wait_until(lambda t=tables: not get_error_code(deployment.admin.call("TABLE.CREATE", *t)), "the rate allows it")
    for call in calls:
        deployment.admin.read("ROW.GET", call.table, KEY)
    deployment.check_codes(calls, execute_calls(calls), lambda row: "UNAVAILABLE" if row.is_limited else None)


def test_large_reply(deployment):
    calls = [call for call in deployment.start(memory_cache="1GiB") if call.row.returns_value]
    value = bytes(range(256)) * (20 << 10)
    for call in calls:
        deployment.put_rows([call], value)
    replies = execute_calls(calls)
    deployment.check_codes(calls, replies, lambda _: None)
    for call, reply in zip(calls, replies, strict=True):
        assert get_error_code(reply) or contains_value(reply, value), call.row.name


@pytest.mark.page_store
def test_full_store(deployment):
    """The store refuses packs, and still accepts the log."""
    calls = deployment.start()
    deployment.cluster.page_store.set_faults({"fault": "status_507", "methods": ["PUT"], "key_contains": "/packs/"})
    deployment.put_rows(calls)
    wait_until(lambda: get_error_code(deployment.admin.call("SET", KEY, 1)) == "UNAVAILABLE", "the store is full")
    deployment.check_codes(calls, execute_calls(calls), lambda row: "UNAVAILABLE" if row.needs_space else None)


def test_usage_counters(deployment):
    calls = deployment.start()
    deployment.put_rows(calls)
    deployment.check_codes(calls, execute_calls(calls), lambda _: None)
    executed_calls = [call for call in calls if call.row.is_routed or not deployment.is_routed]
    # The transaction of put_rows() counts for the tenant of its first table.
    expected_counts = {
        call.user: (call.row.read_count, call.row.write_count + (len(calls) if call is calls[0] else 0))
        for call in executed_calls
    }

    def get_counts():
        result = run_command(deployment.cluster, "usage", json=True, **deployment.secure.get_client_options("admin"))
        tenants = {entry["name"]: (entry["reads"], entry["writes"]) for entry in json.loads(result.stdout)["tenants"]}
        return {user: tenants.get(user, (0, 0)) for user in expected_counts}

    with suppress(AssertionError):  # The comparison below shows the difference.
        wait_until(lambda: get_counts() == expected_counts, "the counters are complete", timeout_s=30)
    assert get_counts() == expected_counts
