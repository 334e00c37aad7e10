"""Private copies of the files that configure name lookups."""

import shlex

from harness.cluster import Cluster
from harness.requirements import require_feature
from harness.terminal import can_create_namespaces


def use_hosts_file(cluster: Cluster, content: str) -> None:
    """Makes the later processes of `cluster` resolve names only from the file `hosts` in its directory."""
    require_feature(can_create_namespaces(), "unprivileged user namespaces")
    commands = []
    for name, text in {"hosts": content, "nsswitch.conf": "hosts: files\n"}.items():
        (cluster.directory / name).write_text(text)
        commands.append(shlex.join(["mount", "--bind", str(cluster.directory / name), f"/etc/{name}"]))
    script = " && ".join([*commands, 'exec "$@"'])
    prefix = shlex.join(["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh", str(cluster.binary)])
    cluster.binary = cluster.directory / "run-fstore"
    cluster.binary.write_text(f'#!/bin/sh\nexec {prefix} "$@"\n')
    cluster.binary.chmod(0o755)
