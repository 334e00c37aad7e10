"""A follower that falls silent under a primary of 0.3.0 is still known after the switchover of an upgrade."""

import time

import pytest

from harness.transfer import run_command

pytestmark = pytest.mark.released


@pytest.mark.xfail(raises=AssertionError, reason="a primary of 0.3.0 stores no list of its followers")
def test_status_and_upgrade_report_the_paused_follower(cluster, binary, third_release_binary):
    cluster.binary = third_release_binary
    primary = cluster.start_primary(create_format=3)
    follower = cluster.start_follower()
    cluster.binary = binary
    successor = cluster.start_follower(promotable=True)
    time.sleep(4)
    follower.pause()
    assert successor.connect().call("PROMOTE") == "OK"
    assert primary.stop() == 0
    primary.arguments = [str(binary), *primary.arguments[1:]]
    primary.restart()
    primary.wait_until_serving()
    time.sleep(2)
    results = [run_command(cluster, "status"), run_command(cluster, "upgrade", timeout="2s")]
    follower.kill()
    assert [result.returncode for result in results] == [3, 1]
