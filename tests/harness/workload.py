import json
import re
import signal
from collections.abc import Sequence
from typing import Any

from harness.cluster import Cluster, Node, format_options
from harness.process import Process
from harness.waiting import TIMEOUT_S, wait_until

PROGRESS_LINE = re.compile(r"^ *\d+ s +reads +(\d+) +failed +(\d+) .* writes +(\d+) +failed +(\d+) ", re.MULTILINE)

# Every kind of read and write, with more schema changes per table than the shop workload has.
COMMON_OPTIONS: dict[str, object] = {
    "duration": "1d",
    "warmup": "0s",
    "json": True,
    "seed": 1,
    "list_percent": 2,
    "latest_percent": 5,
    "maxstale_ms": 500,
    "delete_percent": 10,
    "transaction_percent": 10,
    "write_connections": 4,
    "schema_change_rate": 5,
}
SHORT_OPTIONS = {"merchants": 16, "data_size": "2MiB", "sessions": 16, "read_rate": 200, "write_rate": 100}
LONG_OPTIONS = {"merchants": 400, "data_size": "64MiB", "sessions": 100, "read_rate": 10_000, "write_rate": 3000}


class Workload:
    """`fstore bench`, which checks every answer against a model of the database, running until it is stopped."""

    def __init__(self, cluster: Cluster, nodes: Sequence[Node], is_long: bool, **options: object) -> None:
        """The option `binary` replaces that of the cluster; the others go to `fstore bench`."""
        binary = options.pop("binary", cluster.binary)
        addresses = {"primary": nodes[0].address, "followers": ",".join(node.address for node in nodes[1:])}
        options = COMMON_OPTIONS | (LONG_OPTIONS if is_long else SHORT_OPTIONS) | addresses | options
        arguments = [binary, "bench", *format_options(options)]
        self._process = cluster.own_process(Process(arguments, cluster.directory / "bench.log"))

    def _read_progress(self) -> list[tuple[int, ...]]:
        """Returns the counts of reads, failed reads, writes and failed writes in each second so far."""
        self._process.assert_running()
        log = self._process.read_log()
        assert not (violations := re.findall(r".* violated: .*", log)), "\n".join(violations)
        return [tuple(map(int, counts)) for counts in PROGRESS_LINE.findall(log)]

    def wait_for_progress(self, needs_writes: bool = True) -> None:
        """Returns after a whole second from now on with answered reads and, if needed, committed writes."""
        first_index = len(self._read_progress()) + 1
        wait_until(
            lambda: any(
                read_count > failed_read_count and (write_count > failed_write_count or not needs_writes)
                for read_count, failed_read_count, write_count, failed_write_count in self._read_progress()[
                    first_index:
                ]
            ),
            "the workload makes progress",
        )

    def finish(self) -> dict[str, Any]:
        """Stops the load, lets it verify every row, and returns its report. Fails on a violation."""
        exit_status = self._process.stop(signal.SIGINT, timeout_s=5 * TIMEOUT_S)
        report_line = re.search(r"^\{.*\}$", self._process.read_log(), re.MULTILINE)
        assert report_line, f"fstore bench ended with status {exit_status} and no report"
        report: dict[str, Any] = json.loads(report_line[0])
        assert (exit_status, report["passed"]) == (0, True), json.dumps([report.get("error"), report["verdict"]])
        for check in ["snapshot_consistency", "monotonic_sessions", "log_order", "bounded_staleness", "durability"]:
            assert report["verdict"]["checks"][check]["checked"] > 0, f"{check} was never checked"
        return report
