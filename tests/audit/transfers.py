"""Runs `fstore import`, `export` and `inspect --verify`, interrupts some runs, and records each as an operation."""

import base64
import csv
import io
import itertools
import json
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path
from random import Random
from typing import Any

from audit.history import ANY_NODE, CONNECTION_LOST, MAX_VALUE_BYTES, Command, Operation, Recorder, Request
from audit.model import group_records, list_records
from audit.requests import MixedRequests
from audit.tools import SHORT_LEASE_S, Tools, choose_interruption

Tables = dict[bytes, dict[bytes, bytes]]

FIELDS = ("table", "key", "value")
DAMAGE_EXIT_STATUS = 3
RECEIPT_ERROR = re.compile("has a finished import|is committed at or before position")
DOCUMENTED_FAILURE = re.compile(r" error .*(exists|after SIGTERM|lease|is not open)")


def write_tables(path: Path, tables: Tables, random: Random) -> None:
    """Writes the records in random order, as CSV or JSON Lines according to the suffix of `path`."""
    rows = list_records(tables)
    random.shuffle(rows)
    records = [
        {field: base64.b64encode(value).decode() for field, value in zip(FIELDS, row, strict=False)}
        | {"encoding": "table:base64 " + ("key:base64 value:base64" if row[1:] else "no-row")}
        for row in rows
    ]
    with path.open("w", newline="") as file:
        if path.suffix == ".csv":
            writer = csv.DictWriter(file, [*FIELDS, "encoding"], quoting=csv.QUOTE_ALL)
            writer.writeheader()
            writer.writerows(records)
        else:
            file.writelines(json.dumps(record) + "\n" for record in records)


def decode_field(record: dict[str, str], field: str) -> bytes:
    words = record.get("encoding", "").split()
    text = record[field][1:] if f"{field}:apostrophe" in words else record[field]
    return base64.b64decode(text, validate=True) if f"{field}:base64" in words else text.encode()


def read_records(path: Path) -> list[tuple[bytes, ...]]:
    """Returns the records as list_records() does, in the order of the file."""
    csv.field_size_limit(2 * MAX_VALUE_BYTES)
    file = io.StringIO(path.read_bytes().decode(), newline="")
    records: Any = csv.DictReader(file) if path.suffix == ".csv" else map(json.loads, file)
    return [
        tuple(decode_field(record, field) for field in FIELDS[: 1 if "no-row" in record.get("encoding", "") else 3])
        for record in records
    ]


def parse_position(output: str) -> int:
    match = re.search(r"(?:tables?|committed) at (?:or before )?position (\d+)", output)
    assert match, f"no position in {output!r}"
    return int(match[1])


class Transfers:
    """One operator, who imports into the tables of `requests` and exports any of `prefixes`."""

    def __init__(
        self, name: str, recorder: Recorder, tools: Tools, requests: MixedRequests, prefixes: list[bytes]
    ) -> None:
        self._recorder = recorder
        self._tools = tools
        self._requests = requests
        self._random = requests.random
        self._prefixes = prefixes
        self._markers = (requests.group + f"{name}-{index}".encode() for index in itertools.count())
        self._directory = tools.directory / name
        self._directory.mkdir()

    def run_import_step(self) -> None:
        """Each import creates a marker table that is never dropped, which reveals whether it has committed."""
        marker = next(self._markers)
        paths = [self._choose_path("marker"), self._choose_path("rows")]
        tables = self._export_tables(paths[1]) if self._random.random() < 0.15 else {}
        if not tables:
            tables = self._requests.make_tables()
            write_tables(paths[1], tables, self._random)
        write_tables(paths[0], {marker: {}}, self._random)
        run_import = self._random.choice([self._import_once, self._import_with_resume, self._import_in_stages])
        # A resumable import that failed on an existing table would keep its uploads for its lease of an hour.
        is_replacing = run_import == self._import_with_resume or self._random.random() < 0.8
        send_time = time.monotonic()
        result = run_import(paths, is_replacing)
        contents = [(marker, []), *((name, list(rows.items())) for name, rows in tables.items())]
        self._record_run(("IMPORT", is_replacing, contents), self._requests.group, send_time, result)

    def run_export_step(self) -> None:
        if self._random.random() < 0.15:
            self.verify_store()
        else:
            self._run_export(self._random.choice(self._prefixes), self._choose_path("export"))

    def verify_store(self) -> str:
        """Returns the recorded code."""
        send_time = time.monotonic()
        return self._record_run(("VERIFY",), None, send_time, self._run_tool("inspect", "--verify")).code

    def _choose_path(self, stem: str) -> Path:
        return self._directory / f"{stem}.{self._random.choice(['csv', 'jsonl'])}"

    def _run_tool(
        self, command: str, *arguments: object, interrupt_probability: float = 0, **options: object
    ) -> subprocess.CompletedProcess[str]:
        interruption = choose_interruption(self._random, interrupt_probability, max_delay_s=0.35)
        return self._tools.run_tool(command, *arguments, interruption=interruption, **options)

    def _run_import(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        return self._run_tool("import", *arguments, **options)

    def _import_once(self, paths: list[Path], is_replacing: bool) -> subprocess.CompletedProcess[str]:
        return self._run_import(*paths, replace=is_replacing, lease=f"{SHORT_LEASE_S}s", interrupt_probability=0.5)

    def _import_with_resume(self, paths: list[Path], is_replacing: bool) -> subprocess.CompletedProcess[str]:
        """Repeats the command until it succeeds or finds its receipt, or beyond. It must commit only once."""
        resume_directory = self._directory / "resume"
        first_binary = self._tools.binary.resolve()
        for probability in (0.9, 0.7, 0.5, 0):
            result = self._run_import(
                *paths, replace=is_replacing, resume_dir=resume_directory, interrupt_probability=probability
            )
            # Only another version does not recognize the input.
            assert "is committed at" not in result.stdout or self._tools.binary.resolve() != first_binary, result.stdout
            if classify_result(result) == "OK" and self._random.random() < 0.8:
                break
        shutil.rmtree(resume_directory)
        return result

    def _import_in_stages(self, paths: list[Path], is_replacing: bool) -> subprocess.CompletedProcess[str]:
        """Stages each file, commits both together, repeats an interrupted commit, and aborts after a failed one."""
        import_ids = []
        for path in paths:
            result = self._run_import(path, stage=True)
            if result.returncode != 0:
                return result
            import_ids += re.findall(r"^\d+$", result.stdout, re.MULTILINE)
        for probability in (0.7, 0):
            result = self._run_import("--commit", *import_ids, replace=is_replacing, interrupt_probability=probability)
        if result.returncode != 0:
            abort_result = self._run_import("--abort", *import_ids)
            is_inconclusive = "ended before the history" in abort_result.stdout
            is_inconclusive &= "already committed" not in abort_result.stdout
            return result if abort_result.returncode == 0 or is_inconclusive else abort_result
        return result

    def _run_export(self, prefix: bytes, path: Path) -> Operation:
        path.unlink(missing_ok=True)
        send_time = time.monotonic()
        result = self._run_tool(
            "export", prefix=prefix.decode(), output=path, lease=f"{SHORT_LEASE_S}s", interrupt_probability=0.2
        )
        assert result.returncode != 1 or not path.exists(), f"a failed export left {path}: {result.stdout}"
        records = read_records(path) if result.returncode == 0 else None
        return self._record_run(("EXPORT",), prefix, send_time, result, records)

    def _export_tables(self, path: Path) -> Tables:
        """Exports the importer's own tables, so that the import restores them. Returns none if the export failed."""
        export = self._run_export(self._requests.group, path)
        return group_records(export.result if export.code == "OK" else [])

    def _record_run(
        self,
        command: Command,
        group: bytes | None,
        send_time: float,
        result: subprocess.CompletedProcess[str],
        records: list[tuple[bytes, ...]] | None = None,
    ) -> Operation:
        request = Request([command], {"AFTER": 0, "LATEST": None} if command[0] == "EXPORT" else {})
        code = classify_result(result)
        position = parse_position(result.stdout) if code == "OK" and group else None
        connection_id = self._recorder.allocate_connection_id()
        operation = Operation(request, group, ANY_NODE, connection_id, send_time, time.monotonic(), code, position)
        operation.result = result.stdout[-390:] if records is None else records
        self._recorder.record_operation(operation)
        return operation


def classify_result(result: subprocess.CompletedProcess[str]) -> str:
    """FAILED means that nothing has changed, for a documented cause. No fault outlasts `--retry-timeout`."""
    if result.returncode == 0 or RECEIPT_ERROR.search(result.stdout):
        return "OK"
    if -result.returncode in (signal.SIGKILL, signal.SIGTERM):
        return CONNECTION_LOST
    if result.returncode == 1 and "imported or none" in result.stdout:
        return "INDETERMINATE"
    if result.returncode == 1 and (result.args == "inspect" or DOCUMENTED_FAILURE.search(result.stdout)):
        return "FAILED"
    return "DAMAGED" if result.returncode == DAMAGE_EXIT_STATUS else f"EXIT_STATUS_{result.returncode}"
