"""The defaults of a node whose mount namespace has a directory of the test in place of /sys/fs/cgroup."""

import os

import pytest

from harness.requirements import require_feature
from harness.terminal import can_create_namespaces

MEMORY_BYTES = 1 << 30


@pytest.mark.parametrize(
    ("files", "max_thread_count"),
    [
        ({"cpu.max": "100000 100000", "memory.max": MEMORY_BYTES}, 1),
        ({"cpu.max": "max 100000", "memory.max": MEMORY_BYTES}, 8),  # One per 32 MiB of --client-buffer-limit.
        (
            {
                "cpu/cpu.cfs_quota_us": 50000,
                "cpu/cpu.cfs_period_us": 100000,
                "memory/memory.limit_in_bytes": MEMORY_BYTES,
            },
            1,
        ),
    ],
    ids=["version_2", "no_quota", "version_1"],
)
def test_threads_and_memory_follow_the_cgroup(cluster, tmp_path, files, max_thread_count):
    require_feature(can_create_namespaces(), "unprivileged user namespaces")
    for name, value in files.items():
        path = tmp_path / "cgroup" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"{value}\n")
    cluster.default_node_options = {}
    node = cluster.start_primary()
    setup = ["sh", "-c", 'mount --bind "$0" /sys/fs/cgroup && exec "$@"', str(tmp_path / "cgroup")]
    node.arguments = ["unshare", "--user", "--map-root-user", "--mount", *setup, *node.arguments]
    node.restart()
    thread_count = min(max_thread_count, len(os.sched_getaffinity(0)))
    node.wait_for_info(state="serving", reader_threads=thread_count, memory_limit_bytes=MEMORY_BYTES // 4)
