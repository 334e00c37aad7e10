"""Faults of log nodes under the checked workload. `--log-nodes` runs the other scenarios with them."""

import pytest

from harness.scenario import Scenario


@pytest.fixture
def scenario(cluster, pytestconfig):
    cluster.uses_log_nodes = True
    return Scenario(cluster, pytestconfig.getoption("--long"))


def wait_for_three_members(scenario):
    scenario.find_primary().wait_for_info(log_members_working=3)


@pytest.mark.sanitizer
def test_primary_and_a_log_disk_lost_together(scenario):
    for primary in scenario.run_rounds():
        log_node = scenario.cluster.log_nodes[0]
        primary.kill()
        log_node.kill()
        scenario.cluster.get_log_file_path(log_node).unlink()
        scenario.write_marker(scenario.get_other_nodes(primary))
        primary.restart()
        log_node.restart()
        wait_for_three_members(scenario)


def test_writes_commit_in_the_store_while_two_log_nodes_are_down(scenario):
    for primary in scenario.run_rounds():
        for node in scenario.cluster.log_nodes[:2]:
            node.kill()
        scenario.write_marker([primary])
        assert primary.has_info(log_commits_on="store")
        for node in scenario.cluster.log_nodes[:2]:
            node.restart()
        wait_for_three_members(scenario)


def test_store_outage_and_then_every_process_killed(scenario):
    for primary in scenario.run_rounds(memory_cache="1GiB"):
        cluster = scenario.cluster
        cluster.store.kill()
        scenario.write_marker([primary])
        scenario.workload.wait_for_progress()
        for node in scenario.nodes:
            scenario.assert_markers(node)
        for node in [*scenario.nodes, *cluster.log_nodes]:
            node.kill()
        cluster.get_log_file_path(cluster.log_nodes[0]).unlink()
        for process in [cluster.store, *scenario.nodes, *cluster.log_nodes]:
            process.restart()
        wait_for_three_members(scenario)
