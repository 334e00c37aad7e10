"""Certificates, users files, and nodes that require TLS and authentication."""

import base64
import hashlib
import ipaddress
import os
import ssl
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID

from harness.client import Client
from harness.cluster import Cluster, Node
from harness.ports import LOOPBACK
from harness.waiting import wait_until

DEFAULT_USERS = {
    "admin": "write=* monitor promote import export",
    "node": "replicate",
    "shop1": "write=shop1:* read=catalog:*",
    "shop2": "write=shop2:*",
}


class Certificate(NamedTuple):
    path: Path
    key_path: Path


class Authority:
    """A certificate authority whose certificate is at `path`."""

    def __init__(self, directory: Path, name: str) -> None:
        self.path = directory / f"{name}.pem"
        self._key = ec.generate_private_key(ec.SECP256R1())
        self._name = name
        self._write_certificate(self.path, name, self._key, x509.BasicConstraints(ca=True, path_length=None), 1)

    def issue_certificate(
        self, name: str, host: str = LOOPBACK, remaining_days: int = 1, age_days: int = 2
    ) -> Certificate:
        certificate = Certificate(self.path.with_name(f"{name}.pem"), self.path.with_name(f"{name}.key"))
        key = ec.generate_private_key(ec.SECP256R1())
        host_name = x509.IPAddress(ipaddress.ip_address(host)) if host[0].isdigit() else x509.DNSName(host)
        self._write_certificate(
            certificate.path, name, key, x509.SubjectAlternativeName([host_name]), remaining_days, age_days
        )
        certificate.key_path.write_bytes(
            key.private_bytes(
                serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
            )
        )
        return certificate

    def _write_certificate(
        self,
        path: Path,
        name: str,
        key: ec.EllipticCurvePrivateKey,
        extension: x509.ExtensionType,
        remaining_days: int,
        age_days: int = 2,
    ) -> None:
        subject, issuer = (x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, text)]) for text in (name, self._name))
        now = datetime.now(UTC)
        builder = x509.CertificateBuilder(issuer, subject, key.public_key(), x509.random_serial_number())
        builder = builder.not_valid_before(now - timedelta(days=age_days)).not_valid_after(
            now + timedelta(days=remaining_days)
        )
        certificate = builder.add_extension(extension, critical=False).sign(self._key, hashes.SHA256())
        path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))


def get_password(user: str) -> str:
    return f"secret-of-{user}"


def format_user_line(user: str, rights: str, password: str | None = None, log2_cost: int = 4) -> str:
    """Shares no code with `fstore user set`."""
    salt = os.urandom(16)
    secret = (password or get_password(user)).encode()
    digest = hashlib.scrypt(secret, salt=salt, n=1 << log2_cost, r=8, p=1, maxmem=1 << 27, dklen=32)
    salt_text, digest_text = (base64.b64encode(value).decode().rstrip("=") for value in (salt, digest))
    return f"{user} $scrypt$ln={log2_cost},r=8,p=1${salt_text}${digest_text} {rights}\n"


def format_generated_user_line(user: str, rights: str, password: str) -> str:
    """Uses the fast hash of `fstore user set --generate-password`."""
    salt = os.urandom(16)
    digest = hashlib.sha256(salt + password.encode()).digest()
    salt_text, digest_text = (base64.b64encode(value).decode().rstrip("=") for value in (salt, digest))
    return f"{user} $sha256${salt_text}${digest_text} {rights}\n"


class TlsClient(Client):
    def __init__(self, port: int, context: ssl.SSLContext) -> None:
        super().__init__(port)
        self.stream.close()
        self.socket = context.wrap_socket(self.socket, server_hostname=LOOPBACK)
        self.stream = self.socket.makefile("rb")


class SecureCluster:
    """Starts nodes of `cluster` with DEFAULT_USERS and a certificate of `authority`."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.authority = Authority(cluster.directory, "authority")
        self.certificate = self.authority.issue_certificate("node")
        self.tls_context = ssl.create_default_context(cafile=self.authority.path)
        self.users_path = cluster.directory / "users"
        self.user_lines = {user: format_user_line(user, rights) for user, rights in DEFAULT_USERS.items()}
        self.write_users_file()
        self._clients: list[Client] = []

    def write_users_file(self) -> None:
        self.users_path.write_text("".join(self.user_lines.values()))

    def set_rights(self, user: str, rights: str) -> None:
        self.user_lines[user] = " ".join([*self.user_lines[user].split()[:2], rights]) + "\n"
        self.write_users_file()

    def get_client_options(self, user: str) -> dict[str, object]:
        password_path = self.cluster.directory / f"{user}.password"
        if not password_path.exists():
            password_path.write_text(get_password(user) + "\n")
        return {"user": user, "password_file": password_path, "tls_ca": self.authority.path}

    def get_node_options(self, certificate: Certificate | None = None) -> dict[str, object]:
        path, key_path = certificate or self.certificate
        return {"users_file": self.users_path, "tls_cert": path, "tls_key": key_path} | self.get_client_options("node")

    def spawn_node(self, command: str, certificate: Certificate | None = None, **options: Any) -> Node:
        merged_options: dict[str, Any] = self.get_node_options(certificate) | options
        return self.cluster.spawn_node(command, **merged_options)

    def start_primary(self, **options: Any) -> Node:
        self.cluster.start_store()
        node = self.spawn_node("primary", **options)
        self.wait_for_info(node, state="serving", role="primary")
        return node

    def start_follower(self, **options: Any) -> Node:
        node = self.spawn_node("follower", **options)
        self.wait_for_info(node, state="serving")
        return node

    def connect(self, port: int, user: str | None = None) -> TlsClient:
        """Returns a connection that close() closes."""
        client = TlsClient(port, self.tls_context)
        self._clients.append(client)
        if user:
            assert client.call("AUTH", user, get_password(user)) == "OK"
        return client

    def get_info(self, node: Node) -> dict[str, Any]:
        node.assert_running()
        with self.connect(node.port, "admin") as client:
            return client.get_info()

    def wait_for_info(self, node: Node, **expected_fields: object) -> None:
        wait_until(lambda: expected_fields.items() <= self.get_info(node).items(), f"{node} reports {expected_fields}")

    def close(self) -> None:
        for client in self._clients:
            client.close()


def wait_for_log(node: Node, text: str, occurrence_count: int = 1) -> None:
    def is_logged() -> bool:
        node.assert_running()
        return node.read_log().count(text) >= occurrence_count

    wait_until(is_logged, f"{node} logs {text!r}")
