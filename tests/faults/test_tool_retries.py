"""A tool retries what is transient, and otherwise exits with 1 and the cause."""

import pytest

from harness.transfer import run_command, run_successfully, write_shuffled_file

pytestmark = pytest.mark.page_store

# By the text that names each as the cause.
FAULTS = {
    "object 'root'": {"fault": "corrupt_body"},
    "HTTP 403": {"fault": "status", "status": 403},
    "HTTP 501": {"fault": "status", "status": 501},
}


@pytest.mark.log_nodes
@pytest.mark.parametrize("cause", FAULTS)
def test_tools_retry_a_few_times_and_then_name_the_cause(cluster, tmp_path, cause):
    primary = cluster.start_primary()
    import_file = write_shuffled_file(tmp_path / "input", {b"table": {b"key": b"value"}})
    commands = [("import", "--replace", import_file), ("export",), ("inspect", "--verify")]
    for key in ["/root", "/checkpoints/", "/packs/"]:
        for command in commands:
            cluster.page_store.set_faults(FAULTS[cause] | {"key_contains": key, "count": 4})
            run_successfully(cluster, *command)

    primary.kill()
    cluster.page_store.set_faults(FAULTS[cause] | {"key_contains": "/root", "count": 4})
    run_successfully(cluster, "upgrade")
    cluster.page_store.set_faults(FAULTS[cause] | {"key_contains": "/root"})
    for command in [*commands[:2], ("upgrade",)]:
        result = run_command(cluster, *command)
        assert (result.returncode, cause in result.stderr.splitlines()[-1]) == (1, True), result.stderr
