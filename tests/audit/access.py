"""The users of the audited cluster, and authenticated connections to it."""

import ssl
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from harness.client import Client, get_error_code
from harness.process import run_program
from harness.security import Authority, TlsClient

ADMINISTRATOR = "administrator"
REPLICATOR = "replicator"


@cache
def create_tls_context(authority_path: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=authority_path)


@dataclass(frozen=True)
class Access:
    """The credentials are files in `directory`. `authority_path` is None without TLS."""

    directory: Path
    authority_path: Path | None

    def get_password(self, user: str) -> bytes:
        return (self.directory / f"{user}.password").read_bytes().strip()

    def get_client_options(self, user: str) -> dict[str, object]:
        password_path = self.directory / f"{user}.password"
        return {"user": user, "password_file": password_path, "tls_ca": self.authority_path or False}

    def connect_client(self, port: int, user: str = ADMINISTRATOR) -> Client:
        client = TlsClient(port, create_tls_context(self.authority_path)) if self.authority_path else Client(port)
        reply = client.call("AUTH", user, self.get_password(user))
        if get_error_code(reply) == "UNAVAILABLE":  # A router reaches no node that could verify the password.
            client.close()
            raise ConnectionRefusedError(f"AUTH {user} replied {reply!r}")
        assert reply == "OK", f"AUTH {user} replied {reply!r}"
        return client


def create_access(
    binary: Path, directory: Path, rights_by_user: dict[str, str], uses_tls: bool
) -> tuple[Access, dict[str, object]]:
    """Returns the clients' access and the nodes' options."""
    users_path = directory / "users"
    service_rights = {ADMINISTRATOR: "write=*,monitor,promote,import,export", REPLICATOR: "replicate"}
    for user, rights in (service_rights | rights_by_user).items():
        options = ["--users-file", users_path, "--rights", rights, "--generate-password"]
        result = run_program(binary, "user", "set", user, *options)
        assert result.returncode == 0, result.stderr
        (directory / f"{user}.password").write_text(result.stdout)
    node_options: dict[str, object] = {"users_file": users_path}
    authority = Authority(directory, "authority") if uses_tls else None
    if authority:
        node_options["tls_cert"], node_options["tls_key"] = authority.issue_certificate("node")
    access = Access(directory, authority.path if authority else None)
    return access, node_options | access.get_client_options(REPLICATOR)
