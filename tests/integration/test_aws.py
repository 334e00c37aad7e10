"""Credential providers, regions and encryption, against a mock on loopback."""

import json
from contextlib import closing
from http.client import HTTPConnection

import pytest

from harness import process
from harness.aws import IDENTITY_TOKEN, REGION, AwsMock
from harness.markdown import list_code_blocks
from harness.ports import LOOPBACK, format_address
from harness.store import BUCKET, PREFIX
from harness.transfer import run_command
from harness.waiting import wait_until

pytestmark = pytest.mark.page_store

URL = f"s3://{BUCKET}/{PREFIX}"


@pytest.fixture
def aws(cluster):
    cluster.start_store()
    with closing(AwsMock(cluster.reserve_ports(), cluster.store_port)) as mock:
        yield mock


@pytest.fixture
def environment(aws, monkeypatch, tmp_path):
    """Of the processes that the test starts. It has no credentials and no region."""
    variables = {name: value for name, value in process.build_environment().items() if not name.startswith("AWS_")}
    variables |= {"PATH": "/usr/bin:/bin", "HOME": str(tmp_path), "AWS_ENDPOINT_URL_S3": aws.url}
    variables |= {"AWS_EC2_METADATA_DISABLED": "true", "AWS_EC2_METADATA_SERVICE_ENDPOINT": aws.url}
    variables |= aws.redirect_token_service(tmp_path)
    monkeypatch.setattr(process, "build_environment", variables.copy)
    return variables


def configure_provider(name, aws, directory):
    if name == "instance":
        return {"AWS_EC2_METADATA_DISABLED": "false"}
    if name == "container":
        return {
            "AWS_CONTAINER_CREDENTIALS_FULL_URI": aws.url + "/container",
            "AWS_CONTAINER_AUTHORIZATION_TOKEN": IDENTITY_TOKEN,
        }
    path = directory / name
    if name == "web_identity":
        path.write_text(IDENTITY_TOKEN)
        return {"AWS_WEB_IDENTITY_TOKEN_FILE": str(path), "AWS_ROLE_ARN": "arn:aws:iam::123456789012:role/fstore"}
    key_id, secret, token, _ = aws.issue_credentials().values()
    if name == "profile":
        path.write_text(
            f"[shop]\naws_access_key_id={key_id}\naws_secret_access_key={secret}\naws_session_token={token}"
        )
        return {"AWS_SHARED_CREDENTIALS_FILE": str(path), "AWS_PROFILE": "shop"}
    output = json.dumps({"Version": 1, "AccessKeyId": key_id, "SecretAccessKey": secret, "SessionToken": token})
    path.write_text(f"[default]\ncredential_process = echo '{output}'")
    return {"AWS_CONFIG_FILE": str(path)}


@pytest.mark.parametrize("provider", ["instance", "container", "web_identity", "profile", "process"])
def test_node_finds_its_region_and_credentials(cluster, aws, environment, tmp_path, provider):
    environment |= configure_provider(provider, aws, tmp_path)
    primary = cluster.start_primary(store=URL)
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "table"))
    assert run_command(cluster, "inspect", store=URL, verify=True).returncode == 0


@pytest.mark.sanitizer
def test_credentials_are_replaced_before_they_expire_and_after_a_revocation(cluster, aws, environment, tmp_path):
    environment |= configure_provider("container", aws, tmp_path)
    aws.lifetime_s = 12
    primary = cluster.start_primary(store=URL)
    client = primary.connect()
    client.write("TABLE.CREATE", "table")
    aws.lifetime_s = 3600
    wait_until(lambda: client.write("ROW.PUT", "table", "key", 1) and len(aws.accepted_key_ids) > 1, "a refresh")
    assert aws.expired_request_count == 0

    for issued in aws.issued.values():
        issued.expiry_time = 0
    primary.wait_for_checkpoint(client.write("ROW.PUT", "table", "key", 2))
    assert aws.expired_request_count > 0
    output = primary.read_log() + str(primary.get_info())
    assert not any(issued.token in output or issued.secret in output for issued in aws.issued.values())
    assert primary.stop() == 0


def test_node_is_unhealthy_while_its_credentials_are_rejected(cluster, aws, environment, tmp_path):
    environment |= configure_provider("instance", aws, tmp_path)
    port = cluster.reserve_ports()
    primary = cluster.start_primary(store=URL, metrics_listen=format_address(port))

    def get_health_status():
        with closing(HTTPConnection(LOOPBACK, port)) as connection:
            connection.request("GET", "/healthz")
            return connection.getresponse().status

    aws.is_issuing = False
    aws.issued.clear()
    assert get_health_status() == 200
    wait_until(lambda: get_health_status() == 503, "/healthz fails")
    assert "cannot get AWS credentials" in primary.read_log()
    aws.is_issuing = True
    wait_until(lambda: get_health_status() == 200, "/healthz succeeds")
    primary.connect().write("TABLE.CREATE", "table")


@pytest.mark.parametrize("redirects", [False, True])
def test_wrong_region_names_the_right_one(cluster, aws, environment, tmp_path, redirects):
    environment |= configure_provider("profile", aws, tmp_path) | {"AWS_REGION": "us-east-2"}
    aws.redirects_other_regions = redirects
    result = run_command(cluster, "inspect", store=URL)
    assert (result.returncode, f"the bucket is in region {REGION}" in result.stderr) == (1, True)
    assert "no fstore database" in run_command(cluster, "inspect", store=f"{URL}?region={REGION}").stderr


def test_provider_failure_is_named(cluster, environment):
    environment["AWS_PROFILE"] = "missing"
    result = run_command(cluster, "inspect", store=URL)
    assert (result.returncode, "profile (missing) could not be found" in result.stderr) == (1, True)


def test_every_put_asks_for_encryption(cluster, aws, environment, tmp_path):
    environment |= configure_provider("profile", aws, tmp_path)
    primary = cluster.start_primary(store=URL + "?kms-key=alias/shop")
    primary.wait_for_checkpoint(primary.connect().write("TABLE.CREATE", "table"))
    name = "x-amz-server-side-encryption"
    assert {(headers[name], headers[name + "-aws-kms-key-id"]) for headers in aws.put_headers} == {
        ("aws:kms", "alias/shop")
    }


def test_documented_policies_suffice(cluster, aws, environment, tmp_path, pytestconfig):
    def use_policy(*blocks):
        environment.update(configure_provider("profile", aws, tmp_path))
        texts = [block.text.replace(":shop", f":{BUCKET}").replace("/db/", f"/{PREFIX}/") for block in blocks]
        statements = [statement for text in texts for statement in json.loads(text)["Statement"]]
        list(aws.issued.values())[-1].policy = {"Statement": statements}

    writer_policy, reader_policy, purge_policy = list_code_blocks(pytestconfig.rootpath / "docs/stores.md")
    use_policy(writer_policy)
    cluster.start_primary(store=URL)
    (tmp_path / "input.csv").write_text("key,value\na,b\n")
    assert run_command(cluster, "import", tmp_path / "input.csv", store=URL, table="table").returncode == 0
    assert run_command(cluster, "purge", store=URL, versions_only=True).returncode == 3
    aws.denied_requests.clear()
    use_policy(purge_policy, writer_policy)
    assert run_command(cluster, "purge", store=URL, versions_only=True).returncode == 0
    use_policy(reader_policy)
    follower = cluster.start_follower(store=URL, cache_dir=tmp_path / "cache", disk_cache="64MiB")
    follower.wait_for_info(warm=1)
    assert follower.connect().read_latest("ROW.GET", "table", "a") == b"b"
    for command in [("export",), ("inspect", "--verify")]:
        assert run_command(cluster, *command, store=URL).returncode == 0
    assert follower.address in run_command(cluster, "status", store=URL).stdout
    assert (follower.stop(), aws.denied_requests) == (0, [])
