#!/usr/bin/python3
"""Times `fstore import` and `fstore export` on new data, beside copying the file and writing its rows through the log.

Each repetition starts a new page store and primary. The first checks that the export has exactly the input's rows.
Run it as `PYTHONPATH=tests bench/time_transfer.py`. docs/import-export.md has the results.
"""

import argparse
import csv
import json
import os
import random
import subprocess
import tempfile
import time
import zlib
from collections.abc import Iterator, Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from harness.client import encode_command
from harness.cluster import Cluster
from harness.transfer import format_command

Row = tuple[str, str, str]

LOG_WRITE_BYTES = 128 * 1024


@dataclass(frozen=True)
class Case:
    row_count: int
    table_count: int
    value_bytes: tuple[int, int]
    suffix: str


CASES = {
    "merchant": Case(2000, 8, (100, 1000), "jsonl"),
    "shop-jsonl": Case(2_000_000, 16_000, (100, 1000), "jsonl"),
    "shop-csv": Case(2_000_000, 16_000, (100, 1000), "csv"),
    "small-rows": Case(5_000_000, 1, (10, 30), "csv"),
    "many-tables": Case(1_000_000, 500_000, (100, 200), "jsonl"),
}


def generate_rows(case: Case, seed: int) -> Iterator[Row]:
    """Yields the rows in random order. The sizes of the tables are uneven, and the values are incompressible text."""
    generator = random.Random(seed)
    text = generator.randbytes(2**24).hex()
    for index in range(case.row_count):
        start = int(generator.random() * (len(text) - case.value_bytes[1]))
        value = text[start : start + generator.randint(*case.value_bytes)]
        table = index if index < case.table_count else int(generator.random() ** 2 * case.table_count)
        yield f"merchant{table // 8}:{table % 8}", f"order:{index * 2_654_435_761 % 10**10:010}", value


def write_input(path: Path, case: Case, seed: int) -> None:
    with path.open("w") as file:
        if case.suffix == "csv":
            file.write("table,key,value\n")
            file.writelines(",".join(row) + "\n" for row in generate_rows(case, seed))
        else:
            file.writelines(
                f'{{"table":"{table}","key":"{key}","value":"{value}"}}\n'
                for table, key, value in generate_rows(case, seed)
            )


def write_log_commands(path: Path, case: Case, seed: int) -> None:
    """The best case for the log: rows that are already sorted, in large writes."""
    tables: dict[str, list[tuple[str, str]]] = {}
    for table, key, value in generate_rows(case, seed):
        tables.setdefault("log:" + table, []).append((key, value))
    names = list(tables)
    batch_size = LOG_WRITE_BYTES // (16 + sum(case.value_bytes) // 2)
    with path.open("wb") as file:
        for start in range(0, len(names), 1000):
            file.write(encode_command(["TABLE.CREATE", *names[start : start + 1000]]))
        for name, rows in tables.items():
            rows.sort()
            for start in range(0, len(rows), batch_size):
                fields = [field for row in rows[start : start + batch_size] for field in row]
                file.write(encode_command(["ROW.PUT", name, *fields]))


def compute_checksum(path: Path) -> int:
    """It does not depend on the order of the rows."""
    with path.open() as file:
        records = csv.DictReader(file) if path.suffix == ".csv" else map(json.loads, file)
        return sum(zlib.crc32(f"{record['table']} {record['key']} {record['value']}".encode()) for record in records)


def time_command(label: str, arguments: Sequence[object], input_path: Path = Path(os.devnull)) -> None:
    with input_path.open("rb") as file:
        command = ["/usr/bin/time", "-f", "%U %S %M", *map(str, arguments)]
        start_time = time.monotonic()
        result = subprocess.run(command, stdin=file, capture_output=True, text=True)
        elapsed_s = time.monotonic() - start_time
    assert result.returncode == 0, result.stderr[-2000:]
    user_s, system_s, peak_kib = map(float, result.stderr.split()[-3:])
    print(
        f"  {label:8}{elapsed_s:7.2f} s, CPU {user_s:6.2f} + {system_s:5.2f} s, {peak_kib / 1024:5.0f} MiB", flush=True
    )


def measure_case(name: str, directory: Path, options: argparse.Namespace) -> None:
    case, seed = CASES[name], random.getrandbits(32)
    input_path, output_path = (directory / f"{stem}.{case.suffix}" for stem in ["input", "output"])
    write_input(input_path, case, seed)
    write_log_commands(directory / "commands", case, seed)
    expected_checksum = compute_checksum(input_path)
    for repetition in range(options.repetitions):
        print(f"{name}: {input_path.stat().st_size / 1e6:.1f} MB, {case.row_count} rows, {case.table_count} tables")
        time_command("cp", ["cp", input_path, output_path])
        output_path.unlink()
        with closing(Cluster(options.fstore, directory)) as cluster:
            cluster.start_store(options.latency_profile)
            primary = cluster.start_primary(memory_cache="2GiB", checkpoint_interval="1s", write_timeout="60s")
            time_command("import", format_command(cluster, "import", input_path, temp_dir=directory))
            time_command("export", format_command(cluster, "export", output=output_path))
            assert repetition > 0 or compute_checksum(output_path) == expected_checksum
            output_path.unlink()
            time_command(
                "log", ["redis-cli", "-p", primary.port, "--pipe", "--pipe-timeout", 0], directory / "commands"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--fstore", type=Path, default=Path("build/release/bin/fstore"))
    parser.add_argument("--directory", type=Path, default=Path("/dev/shm"), help="for up to 8 GB of data")
    parser.add_argument("--latency-profile", default="s3")
    parser.add_argument("--repetitions", type=int, default=3)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    options = parser.parse_args()
    for name in options.cases:
        with tempfile.TemporaryDirectory(dir=options.directory) as directory:
            measure_case(name, Path(directory), options)


if __name__ == "__main__":
    main()
