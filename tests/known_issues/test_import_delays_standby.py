"""The writes after an import reach a standby only after the import's packs."""

import base64
import os

import pytest

from harness.standby import Copier
from harness.store import format_store_url
from harness.transfer import run_successfully, write_shuffled_file
from harness.waiting import poll_until

pytestmark = [
    pytest.mark.known_issue("an import commits without waiting for a standby", is_strict=True),
    pytest.mark.page_store,
]

MAX_LAG_S = 5
LINK_BYTES_PER_SECOND = 20_000


def test_write_after_an_import_reaches_the_standby(cluster, standby, tmp_path, has_trigger):
    """The link needs 100 s for the pack. The control imports one row."""
    writer = cluster.start_primary().connect()
    proxy = cluster.start_proxy(cluster.store_port)
    copier = Copier(cluster, standby, store=format_store_url(proxy.port))
    copier.wait_for_position(writer.write("TABLE.CREATE", "t"))
    proxy.limit_replies(LINK_BYTES_PER_SECOND)
    rows = {b"%d" % index: base64.b64encode(os.urandom(750)) for index in range(2000 if has_trigger else 1)}
    run_successfully(cluster, "import", write_shuffled_file(tmp_path / "input.jsonl", {b"imported": rows}))
    position = writer.write("ROW.PUT", "t", "key", "value")
    assert poll_until(lambda: copier.get_metric("position") >= position, MAX_LAG_S)
