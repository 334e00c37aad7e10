import threading
import time
from contextlib import closing, suppress
from email.utils import formatdate
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlsplit

from harness.cluster import Cluster
from harness.ports import LOOPBACK
from harness.waiting import TIMEOUT_S

EMPTY_PAGE_TOKEN = "after-empty-page"


class RequestGate(ThreadingHTTPServer):
    """An HTTP proxy that holds requests, and later forwards them even if their sender has given up or exited."""

    request_queue_size = 1024

    def __init__(self, port: int, target_port: int) -> None:
        super().__init__((LOOPBACK, port), GateRequestHandler)
        self.port = port
        self.target_port = target_port
        self.damaged_key: str | None = None  # As on MinIO, its GETs end without a reply until a PUT replaces it.
        self.corrupt_key: str | None = None  # Its GETs without a range return a wrong first byte.
        self.max_body_size: int | None = None  # The connection ends after this many bytes of a longer reply.
        self.has_empty_first_pages = False  # Each listing begins with a page without objects. It breaks signatures.
        self.date_offset_s = 0  # SkewedDateHandler adds it to the Date of each reply.
        self._condition = threading.Condition()
        self._trigger: tuple[str, str] | None = None
        self._is_holding = False
        self._forwarded: set[object] = set()
        self._held: set[object] = set()
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def hold_from(self, method: str, path_part: str) -> None:
        """Holds the first request with `method` whose path contains `path_part`, and all requests after it."""
        with self._condition:
            self._trigger = (method, path_part)

    def wait_until_holding(self) -> None:
        """Returns once the earlier requests have completed, too."""
        with self._condition:
            assert self._condition.wait_for(lambda: self._is_holding and not self._forwarded, TIMEOUT_S)

    def release_requests(self) -> None:
        """Returns once the held requests have completed."""
        with self._condition:
            self._trigger, self._is_holding = None, False
            self._condition.notify_all()
            assert self._condition.wait_for(lambda: not self._held, TIMEOUT_S)

    def close(self) -> None:
        self.shutdown()
        self.server_close()
        self.release_requests()

    def admit_request(self, request: BaseHTTPRequestHandler) -> None:
        with self._condition:
            if self._trigger and request.command == self._trigger[0] and self._trigger[1] in request.path:
                self._is_holding = True
            (self._held if self._is_holding else self._forwarded).add(request)
            self._condition.notify_all()
            self._condition.wait_for(lambda: not self._is_holding)

    def complete_request(self, request: BaseHTTPRequestHandler) -> None:
        with self._condition:
            self._held.discard(request)
            self._forwarded.discard(request)
            self._condition.notify_all()


class GateRequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: RequestGate

    def handle(self) -> None:
        with suppress(OSError):
            super().handle()

    def send_empty_page(self) -> None:
        token = f"<NextContinuationToken>{EMPTY_PAGE_TOKEN}{self.path.encode().hex()}</NextContinuationToken>"
        body = f"<ListBucketResult><IsTruncated>true</IsTruncated>{token}</ListBucketResult>".encode()
        self.send_response_only(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def forward_request(self) -> None:
        body_size = int(self.headers.get("Content-Length", 0))
        if len(body := self.rfile.read(body_size)) < body_size:
            raise ConnectionResetError
        if (damaged_key := self.server.damaged_key) and self.path.partition("?")[0].endswith(damaged_key):
            if self.command == "GET":
                raise ConnectionResetError
            self.server.damaged_key = None
        query = parse_qs(urlsplit(self.path).query)
        if self.server.has_empty_first_pages and "list-type" in query:
            if "continuation-token" not in query:
                self.send_empty_page()
                return
            if (token := query["continuation-token"][0]).startswith(EMPTY_PAGE_TOKEN):
                self.path = bytes.fromhex(token.removeprefix(EMPTY_PAGE_TOKEN)).decode()
        self.server.admit_request(self)
        try:
            with closing(HTTPConnection(LOOPBACK, self.server.target_port, timeout=TIMEOUT_S)) as connection:
                connection.request(self.command, self.path, body or None, dict(self.headers))
                response = connection.getresponse()
                response_body = response.read()
        finally:
            self.server.complete_request(self)
        if self.server.corrupt_key and self.path.endswith(self.server.corrupt_key) and "Range" not in self.headers:
            response_body = bytes(byte ^ 1 for byte in response_body[:1]) + response_body[1:]
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            self.send_header(name, value)
        self.end_headers()
        if self.wfile.write(response_body[: self.server.max_body_size]) < len(response_body):
            raise ConnectionResetError

    do_GET = do_PUT = do_DELETE = forward_request  # noqa: N815


class SkewedDateHandler(GateRequestHandler):
    def send_header(self, keyword: str, value: str) -> None:
        if keyword.lower() == "date":
            value = formatdate(time.time() + self.server.date_offset_s, usegmt=True)
        super().send_header(keyword, value)


def start_request_gate(cluster: Cluster) -> RequestGate:
    """Returns a gate in front of the cluster's store."""
    gate = RequestGate(cluster.reserve_ports(), cluster.store_port)
    cluster.add_cleanup(gate.close)
    return gate
