import os
import shutil

import pytest


def replace_file(path):
    shutil.copy(path, path.with_name("copy"))
    path.with_name("copy").replace(path)


DAMAGES = {
    "deleted": lambda path: shutil.rmtree(path.parent),
    "replaced": replace_file,
    "truncated": lambda path: os.truncate(path, 0),
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_log_nodes_exit_and_later_writes_are_durable(cluster, damage):
    cluster.uses_log_nodes = True
    primary = cluster.start_primary()
    primary.connect().write("TABLE.CREATE", "earlier")
    for node in cluster.log_nodes:
        DAMAGES[damage](cluster.get_log_file_path(node))
    for node in cluster.log_nodes:
        assert node.wait_for_exit() == 1
        assert f"fstore-log has been {damage}" in node.read_log()
    primary.connect().write("TABLE.CREATE", "later")
    primary.restart()
    primary.wait_until_primary()
    assert primary.connect().read_latest("TABLE.LIST") == [b"earlier", b"later"]
