"""A mock, on loopback, of what Amazon adds to a store: temporary credentials and their providers, and regions."""

import hashlib
import json
import re
import secrets
import threading
import time
from contextlib import closing, suppress
from dataclasses import dataclass
from datetime import datetime
from fnmatch import fnmatchcase
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, parse_qsl

from botocore.auth import S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from harness.ports import LOOPBACK, format_address

REGION = "eu-west-1"
IDENTITY_TOKEN = "identity-token"  # What a caller must present to a provider.
ROLES_PATH = "/latest/meta-data/iam/security-credentials/"
AUTHORIZATION = re.compile(r"Credential=(\w+)/\d+/([\w-]+)/s3/aws4_request, SignedHeaders=(\S+), Signature=(\w+)")

Response = tuple[int, dict[str, str], bytes]


@dataclass
class IssuedCredentials:
    secret: str
    token: str
    expiry_time: float
    policy: dict[str, Any] | None = None  # None allows everything.

    def allows_request(self, method: str, path: str) -> bool:
        action = "s3:ListBucket" if "list-type=" in path else f"s3:{method.title()}Object"
        if "versionId=" in path:
            action += "Version"
        elif "versioning=" in path:
            action = "s3:GetBucketVersioning"
        elif "versions=" in path:
            action = "s3:ListBucketVersions"
        resource = "arn:aws:s3:::" + path.partition("?")[0].strip("/")
        return not self.policy or any(
            action in statement["Action"] and fnmatchcase(resource, statement["Resource"])
            for statement in self.policy["Statement"]
        )


def make_s3_error(status: int, code: str, elements: str = "") -> Response:
    return status, {"x-amz-bucket-region": REGION}, f"<Error><Code>{code}</Code>{elements}</Error>".encode()


class AwsMock(ThreadingHTTPServer):
    """Verifies S3 requests with botocore's signer, and forwards them to the store at `store_port`."""

    request_queue_size = 1024

    def __init__(self, port: int, store_port: int) -> None:
        super().__init__((LOOPBACK, port), RequestHandler)
        self.url = f"http://{format_address(port)}"
        self.store_port = store_port
        self.lifetime_s = 3600
        self.is_issuing = True
        self.redirects_other_regions = False
        self.issued: dict[str, IssuedCredentials] = {}
        self.accepted_key_ids: set[str] = set()
        self.expired_request_count = 0
        self.denied_requests: list[str] = []
        self.put_headers: list[dict[str, str]] = []
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.server_close()

    def issue_credentials(self) -> dict[str, str]:
        key_id = "ASIA" + secrets.token_hex(8)
        issued = IssuedCredentials(secrets.token_hex(), secrets.token_hex(), int(time.time()) + 1 + self.lifetime_s)
        self.issued[key_id] = issued
        expiration = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(issued.expiry_time))
        return {
            "AccessKeyId": key_id,
            "SecretAccessKey": issued.secret,
            "Token": issued.token,
            "Expiration": expiration,
        }

    def redirect_token_service(self, directory: Path) -> dict[str, str]:
        """Returns the variables with which every version of botocore sends its STS requests here."""
        rule = {"conditions": [], "type": "endpoint", "endpoint": {"url": self.url, "properties": {}, "headers": {}}}
        path = directory / "sts/2011-06-15/endpoint-rule-set-1.json"
        path.parent.mkdir(parents=True)
        path.write_text(json.dumps({"version": "1.0", "parameters": {}, "rules": [rule]}))
        # The proxy keeps a request for the real service on this machine too.
        return {"AWS_DATA_PATH": str(directory), "https_proxy": self.url}


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: AwsMock

    def log_message(self, *_arguments: Any) -> None:
        pass

    def handle(self) -> None:
        with suppress(OSError):
            super().handle()

    def _serve_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        status, headers, body = (
            self._answer_provider_request(body) or self._check_request(body) or self._forward_request(body)
        )
        self.send_response_only(status)
        for name, value in (headers | {"content-length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = _serve_request  # noqa: N815

    def _answer_provider_request(self, body: bytes) -> Response | None:
        if self.path == "/latest/api/token":
            return 200, {}, IDENTITY_TOKEN.encode()
        if self.path.startswith(ROLES_PATH):
            token = self.headers["x-aws-ec2-metadata-token"]
        elif self.path == "/container":
            token = self.headers["authorization"]
        elif self.command == "POST":
            [token] = parse_qs(body.decode())["WebIdentityToken"]
        else:
            return None
        if token != IDENTITY_TOKEN or not self.server.is_issuing:
            return 401, {}, b""
        if self.path == ROLES_PATH:
            return 200, {}, b"role"
        fields = self.server.issue_credentials()
        if self.command != "POST":
            return 200, {}, json.dumps(fields).encode()
        fields["SessionToken"] = fields.pop("Token")
        text = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
        for name in ["Credentials", "AssumeRoleWithWebIdentityResult", "AssumeRoleWithWebIdentityResponse"]:
            text = f"<{name}>{text}</{name}>"
        return 200, {}, text.encode()

    def _check_request(self, body: bytes) -> Response | None:
        query = dict(parse_qsl(self.path.partition("?")[2]))
        is_presigned = "X-Amz-Signature" in query
        authorization, token = self.headers.get("authorization", ""), self.headers["x-amz-security-token"]
        if is_presigned:
            fields = ["Credential", "SignedHeaders", "Signature"]
            authorization = ", ".join(f"{name}={query['X-Amz-' + name]}" for name in fields)
            token = query.get("X-Amz-Security-Token")
            if time.time() > datetime.fromisoformat(query["X-Amz-Date"]).timestamp() + int(query["X-Amz-Expires"]):
                return make_s3_error(403, "AccessDenied", "<Message>Request has expired</Message>")
        match = AUTHORIZATION.search(authorization)
        if not match:
            return make_s3_error(403, "AccessDenied")
        key_id, region, signed_names, signature = match.groups()
        if region != REGION and self.server.redirects_other_regions:
            return make_s3_error(301, "PermanentRedirect")
        if region != REGION:
            return make_s3_error(400, "AuthorizationHeaderMalformed", f"<Region>{REGION}</Region>")
        issued = self.server.issued.get(key_id)
        if not issued or issued.token != token:
            return make_s3_error(403, "InvalidAccessKeyId")
        if issued.expiry_time <= time.time():
            self.server.expired_request_count += 1
            return make_s3_error(400, "ExpiredToken", f"<Token-0>{issued.token}</Token-0>")

        names = {*signed_names.split(";"), *(name for name in self.headers if name.startswith("x-amz-"))}
        url = self.server.url + re.sub(r"&X-Amz-Signature=\w+", "", self.path)
        request = AWSRequest(self.command, url, {name: self.headers[name] for name in names})
        request.context["timestamp"] = query.get("X-Amz-Date", self.headers["x-amz-date"])
        signer = (S3SigV4QueryAuth if is_presigned else S3SigV4Auth)(Credentials(key_id, issued.secret), "s3", REGION)
        if signer.signature(signer.string_to_sign(request, signer.canonical_request(request)), request) != signature:
            return make_s3_error(403, "SignatureDoesNotMatch")
        if body and self.headers["x-amz-content-sha256"] != hashlib.sha256(body).hexdigest():
            return make_s3_error(400, "XAmzContentSHA256Mismatch")
        if not issued.allows_request(self.command, self.path):
            self.server.denied_requests.append(self.requestline)
            return make_s3_error(403, "AccessDenied")
        self.server.accepted_key_ids.add(key_id)
        return None

    def _forward_request(self, body: bytes) -> Response:
        headers = dict(self.headers.items())
        if self.command == "PUT":
            self.server.put_headers.append(headers)
        with closing(HTTPConnection(LOOPBACK, self.server.store_port)) as connection:
            connection.request(self.command, self.path, body, headers)
            response = connection.getresponse()
            return response.status, {name.lower(): value for name, value in response.getheaders()}, response.read()
