import random
import re
import shutil

import pytest

from harness.transfer import SHORT_RETENTION, run_successfully
from harness.waiting import wait_until

MARKER = b"Zq7xK9vW2mJ4pR8tYb5N"


@pytest.mark.sanitizer
def test_hot_pages_survive_a_restart_but_not_a_purge(cluster):
    primary = cluster.start_primary(**SHORT_RETENTION)
    generator = random.Random(1)
    rows = {b"key%05d" % index: MARKER + generator.randbytes(7000) for index in range(20_000)}
    client = primary.connect()
    client.write("TABLE.CREATE", "orders")
    keys = list(rows)
    for index in range(0, len(keys), 1000):
        position = client.write(
            "ROW.PUT", "orders", *(field for key in keys[index : index + 1000] for field in (key, rows[key]))
        )
    primary.wait_for_checkpoint(position)
    cache_directory = cluster.directory / "cache"
    follower = cluster.start_follower(
        cache_dir=cache_directory, memory_cache="64MiB", disk_cache="1GiB", **SHORT_RETENTION
    )
    path = cache_directory / "fstore-hot-pages/fstore-cache.packs"

    def read_hot_rows():
        reader = follower.connect()
        for key in keys[::100]:
            assert reader.call("ROW.GET", "orders", key, "AFTER", position)[2] == rows[key]
        reader.close()

    def has_saved_pages():
        read_hot_rows()
        return path.read_bytes().count(MARKER) >= 100

    wait_until(has_saved_pages, "the follower has saved hot pages", 90)
    follower.restart()
    match = wait_until(lambda: re.search(r"loaded (\d+) hot pages", follower.read_log()), "the pages are loaded")
    assert int(match[1]) >= 70
    follower.wait_until_serving()
    read_hot_rows()

    # With less memory, a node uses no hot pages.
    reused_directory = cluster.directory / "reused-cache"
    shutil.copytree(path.parent, reused_directory / path.parent.name)
    cluster.start_follower(cache_dir=reused_directory, memory_cache="32MiB", disk_cache="16MiB", **SHORT_RETENTION)
    primary.wait_for_info(connected_followers=2)

    client.write("TABLE.DROP", "orders")
    run_successfully(cluster, "purge")
    assert MARKER not in path.read_bytes()
    assert [each for each in reused_directory.rglob("*.packs") if MARKER in each.read_bytes()] == []
