"""A backup of a backup cannot be updated if its first state was that of a promoted standby without writes."""

import pytest

from harness.standby import Copier
from harness.store import format_store_url
from harness.transfer import run_command, run_successfully

pytestmark = pytest.mark.known_issue("the two backups attribute their initial state to different databases")


def test_backup_of_backup_is_updated(cluster, standby, has_trigger):
    primary = cluster.start_primary()
    copier = Copier(cluster, standby)
    copier.wait_for_position(primary.connect().write("TABLE.CREATE", "t"))
    assert copier.process.stop() == 0
    primary.kill()
    primary = standby.start_primary()
    if not has_trigger:
        primary.connect().write("ROW.PUT", "t", "0", "value")
    assert primary.stop() == 0
    first_url, second_url = (format_store_url(standby.store_port) + suffix for suffix in ("-1", "-2"))
    run_successfully(standby, "copy", to=first_url)
    run_successfully(standby, "copy", store=first_url, to=second_url)
    standby.start_primary().connect().write("ROW.PUT", "t", "1", "value")
    run_successfully(standby, "copy", to=first_url)

    result = run_command(standby, "copy", store=first_url, to=second_url)

    assert result.returncode == 0, result.stderr
