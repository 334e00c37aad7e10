"""A standby and the files of log nodes that the last release stored stay in use."""

import gzip
import json

from fixtures.contents import describe_rows
from harness.releases import FIXTURE_LOG_ADDRESSES, FIXTURES_DIRECTORY, upload_fixture
from harness.store import format_store_url
from harness.transfer import read_tables, run_successfully, start_command
from harness.waiting import wait_until

DIRECTORY = FIXTURES_DIRECTORY / "format-5"


def assert_contents(node, directory):
    tables = {name.hex(): describe_rows(sorted(rows.items())) for name, rows in read_tables(node.connect()).items()}
    assert tables == json.loads((directory / "contents.json").read_text())["tables"]


def test_stored_standby_is_promoted(cluster):
    upload_fixture(cluster, "format-5/standby")
    assert_contents(cluster.start_primary(), DIRECTORY / "standby")
    run_successfully(cluster, "inspect", verify=True)


def test_copier_continues_a_stored_standby(cluster, standby):
    upload_fixture(cluster, "format-5")
    upload_fixture(standby, "format-5/standby")
    cluster.start_primary()
    copier = start_command(cluster, "copy", follow=True, to=format_store_url(standby.store_port))
    wait_until(lambda: "the standby is current" in copier.read_log(), "the standby is current")
    assert_contents(standby.start_primary(), DIRECTORY)
    assert copier.wait_for_exit() == 0
    run_successfully(standby, "inspect", verify=True)


def test_writes_are_recovered_from_the_stored_files_of_log_nodes(cluster):
    for index, address in enumerate(FIXTURE_LOG_ADDRESSES):
        directory = cluster.directory / f"log-{index}"
        directory.mkdir()
        (directory / "fstore-log").write_bytes(
            gzip.decompress((DIRECTORY / f"log-nodes/fstore-log-{index}.gz").read_bytes())
        )
        cluster.start_log_node(data_dir=directory, listen=address)
    upload_fixture(cluster, "format-5/log-nodes")
    expected_rows = {b"key%02d" % index: b"paid" for index in range(20)}
    assert read_tables(cluster.start_primary().connect()) == {b"orders": expected_rows}
