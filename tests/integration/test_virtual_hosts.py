"""Runs nodes on virtual-hosted URLs, in a namespace without a network whose hosts file names a mock on loopback."""

import base64
import hashlib
import socket
import ssl
import subprocess
import sys
from contextlib import closing
from pathlib import Path

from harness.aws import REGION, AwsMock, RequestHandler, make_s3_error
from harness.cluster import Cluster
from harness.ports import LOOPBACK
from harness.proxy import Proxy
from harness.requirements import require_feature
from harness.security import Authority
from harness.store import BUCKET, PREFIX
from harness.terminal import UNSHARE, can_create_namespaces

GLOBAL_HOST = f"{BUCKET}.s3.amazonaws.com"
REGIONAL_HOST = f"{BUCKET}.s3.{REGION}.amazonaws.com"


class VirtualHostHandler(RequestHandler):
    def _check_request(self, body):
        if self.headers["host"] != REGIONAL_HOST:
            return make_s3_error(307, "TemporaryRedirect")
        checksum = base64.b64encode(hashlib.sha256(body).digest()).decode()
        if self.command == "PUT" and self.headers["x-amz-checksum-sha256"] != checksum:
            return make_s3_error(400, "BadDigest")
        return super()._check_request(body)

    def _forward_request(self, body):
        self.path = f"/{BUCKET}{self.path}"
        return super()._forward_request(body)


def create_tls_context(authority):
    """The context selects a wildcard certificate by the server name that the client indicates."""
    contexts = {host: ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER) for host in [GLOBAL_HOST, REGIONAL_HOST]}
    for host, context in contexts.items():
        context.load_cert_chain(*authority.issue_certificate(host, "*" + host.removeprefix(BUCKET)))
    initial_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    initial_context.sni_callback = lambda connection, host, _: setattr(connection, "context", contexts[host])
    return initial_context


def run_nodes(binary, directory):
    assert [socket.gethostbyname(host) for host in [GLOBAL_HOST, REGIONAL_HOST]] == [LOOPBACK, LOOPBACK]
    authority = Authority(directory, "authority")
    with (
        closing(Cluster(binary, directory)) as cluster,
        closing(AwsMock(cluster.reserve_ports(), cluster.store_port)) as aws,
        closing(Proxy(443, aws.server_port, create_tls_context(authority))),
    ):
        aws.RequestHandlerClass = VirtualHostHandler
        names = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN"]
        cluster.node_environment = dict(zip(names, aws.issue_credentials().values(), strict=False))
        cluster.node_environment["AWS_CA_BUNDLE"] = str(authority.path)

        cluster.node_environment["AWS_REGION"] = ""
        primary = cluster.start_primary(store=f"s3://{BUCKET}/{PREFIX}")
        positions = primary.connect().call_transaction(["TABLE.CREATE", "table"], ["ROW.PUT", "table", "key", "value"])
        primary.wait_for_checkpoint(positions[0])

        cluster.node_environment["AWS_REGION"] = "us-east-2"  # The host name overrides it.
        follower = cluster.start_follower(store=f"https://{REGIONAL_HOST}/{PREFIX}")
        assert follower.connect().read_latest("ROW.GET", "table", "key") == b"value"
        for node in [follower, primary]:
            assert node.has_info(store_failing=0), node.read_log()
            assert node.stop() == 0


def test_nodes_use_tls_checksums_and_the_regional_host(binary, tmp_path, pytestconfig):
    require_feature(can_create_namespaces(), "unprivileged user namespaces")
    (tmp_path / "hosts").write_text(f"{LOOPBACK} localhost {GLOBAL_HOST} {REGIONAL_HOST}\n")
    setup = 'PATH=$PATH:/usr/sbin:/sbin ip link set lo up && mount --bind hosts /etc/hosts && exec "$@"'
    program = ["env", f"PYTHONPATH={pytestconfig.rootpath / 'tests'}", sys.executable, __file__, binary]
    subprocess.run([*UNSHARE, "sh", "-c", setup, "sh", *program], cwd=tmp_path, check=True)


if __name__ == "__main__":
    run_nodes(Path(sys.argv[1]), Path.cwd())
