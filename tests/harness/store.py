import json
from collections.abc import Iterable
from contextlib import closing
from functools import cached_property
from http.client import HTTPConnection
from pathlib import Path
from typing import Any

from harness.ports import LOOPBACK, format_address, list_half_closed_client_ports
from harness.process import ACCESS_KEY, SECRET_KEY, Process
from harness.waiting import TIMEOUT_S, wait_until

BUCKET = "fstore"
PREFIX = "database"


def format_store_url(port: int) -> str:
    return f"http://{format_address(port)}/{BUCKET}/{PREFIX}"


class Store(Process):
    """An S3-compatible server. Keys are relative to the database's prefix."""

    def __init__(self, port: int, arguments: list[object], log_path: Path, environment: dict[str, str]) -> None:
        super().__init__(arguments, log_path, environment)
        self.port = port
        self._drained_exit_count = Process.exit_count

    def _drain_ended_connections(self) -> None:
        """After the exit of a process, waits until the store has answered or dropped that process's last requests.

        They can still be in a socket or on their way to the disk, and would race with the test's next request.
        """
        if (exit_count := Process.exit_count) == self._drained_exit_count:
            return
        if client_ports := list_half_closed_client_ports(self.port):
            description = f"{self} has closed the connections from ports {client_ports}"
            wait_until(lambda: client_ports.isdisjoint(list_half_closed_client_ports(self.port)), description)
        self._drained_exit_count = exit_count

    @property
    def _s3(self) -> Any:
        self._drain_ended_connections()
        return self._s3_client

    @cached_property
    def _s3_client(self) -> Any:
        # Benchmarks start a store on machines that lack this package.
        import botocore.config
        import botocore.session

        return botocore.session.Session().create_client(
            "s3",
            region_name="us-east-1",
            endpoint_url=f"http://{format_address(self.port)}",
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=SECRET_KEY,
            config=botocore.config.Config(s3={"addressing_style": "path"}, proxies={}),
        )

    def wait_until_serving(self) -> None:
        raise NotImplementedError

    def get_object(self, key: str) -> bytes:
        return bytes(self._s3.get_object(Bucket=BUCKET, Key=f"{PREFIX}/{key}")["Body"].read())

    def find_object(self, key: str) -> bytes | None:
        try:
            return self.get_object(key)
        except self._s3.exceptions.NoSuchKey:
            return None

    def put_object(self, key: str, body: bytes) -> None:
        self._s3.put_object(Bucket=BUCKET, Key=f"{PREFIX}/{key}", Body=body)

    def delete_object(self, key: str) -> None:
        self._s3.delete_object(Bucket=BUCKET, Key=f"{PREFIX}/{key}")

    def copy_objects(self, keys: Iterable[str], target_prefix: str) -> None:
        for key in keys:
            self._s3.put_object(Bucket=BUCKET, Key=f"{target_prefix}/{key}", Body=self.get_object(key))

    def list_objects(self, prefix: str = "") -> dict[str, int]:
        """Returns the size of each object."""
        pages = self._s3.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=f"{PREFIX}/{prefix}")
        entries = (entry for page in pages for entry in page.get("Contents", []))
        return {entry["Key"].removeprefix(f"{PREFIX}/"): entry["Size"] for entry in entries}

    def get_key_namespace(self) -> str:
        """Returns the digits that precede the numbers in object names, once there is a checkpoint or a log segment."""

        def find_namespace() -> str:
            keys = self.list_objects("log/") | self.list_objects("checkpoints/")
            return max((key.split("/")[2].partition(".")[0][:-16] for key in keys), default="")

        return wait_until(find_namespace, "the database has an object")

    def list_log_keys(self) -> dict[str, set[str]]:
        """Returns the keys of each term's log, oldest term first."""
        keys_by_term: dict[str, set[str]] = {}
        for key in sorted(self.list_objects("log/")):
            keys_by_term.setdefault(key.split("/")[1], set()).add(key)
        return keys_by_term

    def _send_request(self, method: str, path: str, body: str | None = None) -> tuple[int, bytes]:
        self.assert_running()
        with closing(HTTPConnection(LOOPBACK, self.port, timeout=TIMEOUT_S)) as connection:
            connection.request(method, path, body)
            response = connection.getresponse()
            return response.status, response.read()


class PageStore(Store):
    def __init__(self, binary: Path, port: int, directory: Path, options: list[str]) -> None:
        arguments = [binary, "page-store", *options]
        super().__init__(port, arguments, directory / "page-store.log", {})
        self._has_had_hanging_late_put = False

    def wait_until_serving(self) -> None:
        wait_until(lambda: self._send_request("GET", "/_faults"), "the page store serves")

    def set_faults(self, *rules: dict[str, Any], seed: int = 0) -> None:
        """Replaces the fault rules, which releases stalled requests. A killed process's requests get the old rules."""
        self._drain_ended_connections()
        self._has_had_hanging_late_put |= any(rule["fault"] == "late_put" and rule.get("hang") for rule in rules)
        status, body = self._send_request("PUT", "/_faults", json.dumps({"seed": seed, "rules": rules}))
        assert status == 200, body

    def _drain_ended_connections(self) -> None:
        # A hanging late_put keeps its connection for `delay_ms`, and is meant to race with later requests.
        if not self._has_had_hanging_late_put:
            super()._drain_ended_connections()

    def wait_for_injections(self, injection_count: int) -> None:
        """Returns once each rule has injected `injection_count` faults."""
        description = f"each rule has injected {injection_count} faults"
        wait_until(lambda: self.get_injection_count() >= injection_count, description)

    def get_injection_count(self) -> int:
        """Returns the lowest number of faults that any rule has injected."""
        return min(self.list_injection_counts())

    def list_injection_counts(self) -> list[int]:
        rules = json.loads(self._send_request("GET", "/_faults")[1])["rules"]
        return [int(rule["injected_count"]) for rule in rules]


class MinioStore(Store):
    def __init__(self, port: int, directory: Path) -> None:
        options = ["--quiet", "--address", format_address(port), "--certs-dir", directory / "certificates"]
        environment = {
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "MINIO_UPDATE": "off",
        }
        super().__init__(port, ["minio", "server", *options, directory / "store"], directory / "minio.log", environment)

    def wait_until_serving(self) -> None:
        wait_until(lambda: self._send_request("GET", "/minio/health/cluster")[0] == 200, "MinIO serves")
        if not self._s3.list_buckets()["Buckets"]:
            self._s3.create_bucket(Bucket=BUCKET)


class SeaweedStore(Store):
    INTERNAL_PORT_OPTIONS = (
        "master.port",
        "master.port.grpc",
        "volume.port",
        "volume.port.grpc",
        "filer.port",
        "filer.port.grpc",
        "s3.port.grpc",
    )

    def __init__(self, port: int, first_internal_port: int, directory: Path) -> None:
        (directory / "store").mkdir()
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        options = [f"-{name}={first_internal_port + index}" for index, name in enumerate(self.INTERNAL_PORT_OPTIONS)]
        options += [f"-dir={directory / 'store'}", f"-ip={LOOPBACK}", f"-ip.bind={LOOPBACK}", "-master.telemetry=false"]
        options += ["-master.volumeSizeLimitMB=256", "-volume.max=32", "-s3", f"-s3.port={port}", "-s3.port.iceberg=0"]
        options += [f"-s3.config={directory / 's3.json'}"]
        super().__init__(port, ["weed", "server", *options], directory / "seaweedfs.log", {})

    def wait_until_serving(self) -> None:
        wait_until(lambda: self._send_request("GET", "/status")[0] == 200, "SeaweedFS serves")
        if not self._s3.list_buckets()["Buckets"]:
            self._s3.create_bucket(Bucket=BUCKET)
