"""Runs the containers of the Helm chart as local processes, with local addresses and paths in their arguments."""

import re
from pathlib import Path
from urllib.request import urlopen

import pytest
import yaml

from harness.ports import format_address
from harness.process import Process, run_program
from harness.requirements import require_program
from harness.security import SecureCluster, TlsClient, format_user_line, get_password
from harness.store import format_store_url
from harness.waiting import TIMEOUT_S, wait_until

CHART_DIRECTORY = Path(__file__).parents[2] / "packaging/helm/fstore"
SMALL_SIZES = [
    *(
        f"{role}.options.{option}"
        for role in ("primary", "follower")
        for option in ("threads=1", "memory-cache=256MiB")
    ),
    *(f"{role}.options.disk-cache=64MiB" for role in ("primary", "follower")),
    "follower.replicas=1",
    "router.replicas=1",
]


def run_helm(*settings):
    require_program("helm")
    return run_program("helm", "template", "shop", CHART_DIRECTORY, "--set", ",".join(settings))


def render_chart(*settings):
    result = run_helm("image=fstore", *settings)
    assert result.returncode == 0, result.stderr
    return {(item["kind"], item["metadata"]["name"]): item for item in yaml.safe_load_all(result.stdout) if item}


def test_chart_runs_a_secure_cluster(cluster):
    cluster.start_store()
    secure = SecureCluster(cluster)
    secure.user_lines["node"] = format_user_line("node", "replicate monitor promote")
    secure.write_users_file()
    (cluster.directory / "password").write_text(get_password("node"))
    secret_files = {
        "auth": {"users": secure.users_path, "password": cluster.directory / "password"},
        "tls": {
            "tls.crt": secure.certificate.path,
            "tls.key": secure.certificate.key_path,
            "ca.crt": secure.authority.path,
        },
    }
    store_setting = f"store={format_store_url(cluster.store_port)}"
    objects = render_chart(store_setting, "authSecret=auth", "tlsSecret=tls", *SMALL_SIZES)
    workloads = {name: item for (kind, name), item in objects.items() if kind in {"StatefulSet", "Deployment", "Job"}}
    pods = {
        f"{name}-{index}": item["spec"]
        for name, item in workloads.items()
        for index in range(item["spec"].get("replicas", 1))
    }
    ports = {pod: cluster.reserve_ports(2) for pod in pods}

    def start_pod(pod):
        spec = pods[pod]["template"]["spec"]
        [container] = spec["containers"]
        replacements = {"$(POD_NAME)": pod, "0.0.0.0:7400": format_address(ports[pod])}
        replacements["0.0.0.0:9400"] = format_address(ports[pod] + 1)
        for name, other in pods.items():
            if service := other.get("serviceName"):
                assert objects["Service", service]["spec"]["selector"] == other["template"]["metadata"]["labels"]
                replacements[f"{name}.{service}.default.svc.cluster.local:7400"] = format_address(ports[name])
        secrets = {volume["name"]: volume["secret"]["secretName"] for volume in spec["volumes"]}
        for mount in container["volumeMounts"]:
            if mount["name"] in secrets:
                files = secret_files[secrets[mount["name"]]]
                replacements |= {f"{mount['mountPath']}/{key}": path for key, path in files.items()}
            else:
                assert mount["name"] == pods[pod]["volumeClaimTemplates"][0]["metadata"]["name"]
                replacements[mount["mountPath"]] = cluster.directory / pod
        arguments = container["args"]
        for old, new in replacements.items():
            arguments = [argument.replace(old, str(new)) for argument in arguments]
        assert not any(re.search(r"/etc/fstore|/var/lib/fstore|\.svc\.|0\.0\.0\.0", argument) for argument in arguments)
        # Kubernetes would place the log nodes on different machines.
        environment = {"FSTORE_ZONE": pod} if "log-node" in pod else {}
        return cluster.own_process(Process([cluster.binary, *arguments], cluster.directory / f"{pod}.log", environment))

    def passes_probes(pod):
        processes[pod].assert_running()
        [container] = pods[pod]["template"]["spec"]["containers"]
        for probe in ("livenessProbe", "readinessProbe"):
            path = container[probe]["httpGet"]["path"]
            urlopen(f"http://{format_address(ports[pod] + 1)}{path}", timeout=TIMEOUT_S).close()
        return True

    processes = {pod: start_pod(pod) for pod in pods if pod != "shop-log-0"}
    for pod in processes:
        wait_until(lambda pod=pod: passes_probes(pod), f"{pod} is ready")
    job = start_pod("shop-log-0")
    assert job.wait_for_exit() == 0, job.read_log()
    assert "writes commit on the log nodes" in job.read_log()
    with TlsClient(ports["shop-router-0"], secure.tls_context) as client:
        client.expect_error("NOAUTH", "TABLE.LIST")
        client.call("AUTH", "shop1", get_password("shop1"))
        client.write("TABLE.CREATE", "shop1:orders")
        client.write("ROW.PUT", "shop1:orders", "1", "paid")
        assert client.read_latest("ROW.GET", "shop1:orders", "1") == b"paid"


def test_writes_leave_the_log_nodes_before_they_are_deleted():
    objects = render_chart("store=s3://shop/db", "allowAnonymous=true", "logNode.enabled=false")
    assert ("StatefulSet", "shop-log-node") not in objects
    job = objects["Job", "shop-log"]
    assert job["metadata"]["annotations"]["helm.sh/hook"] == "pre-upgrade"
    assert "--store-only" in job["spec"]["template"]["spec"]["containers"][0]["args"]


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ("image=fstore,store=s3://shop/db", "set authSecret"),
        ("image=fstore,authSecret=auth", "set store"),
        ("store=s3://shop/db,authSecret=auth", "set image"),
        ("image=fstore,store=s3://shop/db,authSecret=auth,logNode.replicas=2", "logNode.replicas at least 3"),
    ],
)
def test_incomplete_values_are_refused(settings, message):
    result = run_helm(settings)
    assert result.returncode != 0
    assert message in result.stderr
