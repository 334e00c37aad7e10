"""A primary that loses the right s3:ListBucket commits no write, so a follower replaces it.

Without that right, S3 answers a listing and a GET of an absent object with 403 (docs/stores.md#iam-policies).
"""

import time

import pytest

from harness.client import Client
from harness.request_gate import GateRequestHandler, start_request_gate
from harness.store import format_store_url

TAKEOVER_TIMEOUT_S = 40


class ListBucketPolicyHandler(GateRequestHandler):
    def send_response_only(self, code, message=None):
        if self.server.denies_list_bucket and self.command == "GET" and (code == 404 or "list-type=" in self.path):
            code = 403
        super().send_response_only(code, message)


@pytest.mark.log_nodes
def test_primary_without_list_bucket_is_replaced(cluster):
    cluster.start_store()
    gate = start_request_gate(cluster)
    gate.RequestHandlerClass, gate.denies_list_bucket = ListBucketPolicyHandler, False
    primary = cluster.start_primary(store=format_store_url(gate.port), create_history="24h")
    follower = cluster.start_follower(promotable=True)
    client = primary.connect()
    client.write("TABLE.CREATE", "t")
    for index in range(3):
        follower.wait_for_checkpoint(client.write("ROW.PUT", "t", index, "value"))
    assert primary.has_info(role="primary", term=1)

    gate.denies_list_bucket = True
    deadline = time.monotonic() + TAKEOVER_TIMEOUT_S
    replies = []
    while time.monotonic() < deadline:
        for node in cluster.nodes:
            with Client(node.port) as connection:
                replies.append(connection.call("ROW.PUT", "t", "key", "value"))
            if isinstance(replies[-1], int):
                return
    pytest.fail(f"no write committed within {TAKEOVER_TIMEOUT_S} s, term {follower.get_info()['term']}: {replies}")
