"""A primary whose GETs of log objects fail must commit writes or be replaced."""

import time

from harness.client import ErrorReply
from harness.request_gate import start_request_gate
from harness.store import format_store_url

RECOVERY_TIMEOUT_S = 20


def test_writes_resume_if_the_primary_cannot_read_the_log(cluster):
    cluster.start_store()
    gate = start_request_gate(cluster)
    primary = cluster.start_primary(store=format_store_url(gate.port), write_timeout="2s")
    follower = cluster.start_follower(promotable=True)
    primary.connect().write("TABLE.CREATE", "t")
    admit_request = gate.admit_request

    def reset_matching_get(request):
        if request.command == "GET" and "/log/" in request.path:
            raise ConnectionResetError
        admit_request(request)

    gate.admit_request = reset_matching_get
    deadline = time.monotonic() + RECOVERY_TIMEOUT_S
    while True:
        replies = [node.connect().call("ROW.PUT", "t", "key", "value") for node in (primary, follower)]
        if not all(isinstance(reply, ErrorReply) for reply in replies):
            return
        assert time.monotonic() < deadline, replies
        time.sleep(0.2)
