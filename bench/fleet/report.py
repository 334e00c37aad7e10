"""Merges the records of all machines into the metrics of each phase."""

import json
import statistics
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import groupby, zip_longest
from operator import itemgetter
from pathlib import Path

from bench.cluster import MIN_FILLED_PERCENT
from bench.machine import MeasurementError
from bench.scenarios.restart import CONNECTION_OUTCOMES, count_failures_after_listening, find_last_slow_second
from bench.settings import MIB, Metrics
from bench.summary import format_metrics, format_rows, format_value
from bench.workload import divide

STARTUP_OUTCOMES = CONNECTION_OUTCOMES | {"LOADING"}
NODE_ROLES = ("primary", "follower", "cache")

Records = dict[str, list[Metrics]]  # By kind.


def get_node_key(sample: Metrics) -> tuple[str, int | None]:
    """Returns the role and the number of the sampled node."""
    return sample["kind"], sample.get(sample["kind"])


def convert_counters_to_increases(samples: Sequence[Metrics], counter_suffixes: tuple[str, ...]) -> None:
    """`samples` are in the order of time for each process, whose counters start at 0."""
    previous: dict[object, Metrics] = defaultdict(dict)
    for sample in samples:
        totals = previous[get_node_key(sample), sample.get("process_id")]
        for name in (name for name in sample if name.endswith(counter_suffixes)):
            sample[name], totals[name] = sample[name] - totals.get(name, 0), sample[name]


def extend_targets_of_late_starts(records: Records) -> None:
    """A follower whose start overruns its phase remains a target while its reads fail with STARTUP_OUTCOMES."""
    targets = [target for phase in records["plan"][0]["phases"] for target in phase["targets"]]
    for start in records["start"]:
        serving_times = [
            second["start"]
            for second in records["reads"]
            if second["follower"] == start["follower"] and second["start"] >= start["start"]
            if second["count"] > second["failed"] and not any(map(second["outcomes"].get, STARTUP_OUTCOMES))
        ]
        for target in targets:
            if target["follower"] == start["follower"] and target["start"] <= start["second"] < target["end"]:
                target["end"] = max(target["end"], min(serving_times, default=0))


def add_published_checkpoint_ids(samples: Sequence[Metrics]) -> None:
    """`samples` are of one primary process, whose checkpoint_id is the adopted one. It starts without a lag."""
    # Once it has lost its role, it adopts the checkpoints of another.
    leading_samples = [s for s in samples if s["checkpoints_written_total"] < samples[-1]["checkpoints_written_total"]]
    first_id = max((s.get("checkpoint_id", 0) - s["checkpoints_written_total"] for s in leading_samples), default=0)
    for sample in samples:
        sample["published_checkpoint_id"] = (
            first_id + written_count if (written_count := sample["checkpoints_written_total"]) else 0
        )


def read_records(directory: Path) -> Records:
    records: Records = defaultdict(list)
    for path in sorted(directory.rglob("machine-*.jsonl")):
        for record in map(json.loads, path.read_text().splitlines()):
            records[record["kind"]].append(record)
    if len({plan["start_time"] for plan in records["plan"]}) != 1:
        raise MeasurementError(f"{directory} must contain the files machine-N.jsonl of exactly one run")
    for _, samples in groupby(records["primary"], itemgetter("machine", "process_id")):
        add_published_checkpoint_ids(list(samples))
    convert_counters_to_increases([sample for role in (*NODE_ROLES, "router") for sample in records[role]], ("_total",))
    convert_counters_to_increases(records["store"], ("bytes_sent", "bytes_received"))
    extend_targets_of_late_starts(records)
    return records


def list_errors(records: Records) -> list[str]:
    finished_machines = {record["machine"] for record in records["end"]}
    machines = range(records["plan"][0]["machine_count"])
    has_writes = min((record["second"] for record in records["writes"]), default=1) <= 0
    return [
        *([] if has_writes else ["the writes started after --start-time, because a node was not serving"]),
        *(f"the records of machine {index} are incomplete" for index in machines if index not in finished_machines),
        *(f"machine {record['machine']}: {record['message']}" for record in records["error"]),
        *(f"a check failed: {json.dumps(record)}" for record in records["check"] if not record["passed"]),
    ]


def sum_field(records: Iterable[Metrics], name: str) -> float:
    return float(sum(record.get(name, 0) for record in records))


def select_seconds(records: Iterable[Metrics], start: float, end: float) -> list[Metrics]:
    return [record for record in records if start <= record["second"] < end]


def describe_latency(name: str, seconds: Sequence[Metrics]) -> Metrics:
    """A failed request has the latency of its timeout."""
    if not (latencies_ms := [second["p99_ms"] for second in seconds if second["count"]]):
        return {}
    return {
        f"{name}_failed": int(sum_field(seconds, "failed")),
        f"{name}_median_p99_ms": statistics.median(latencies_ms),
        f"{name}_worst_p99_ms": max(latencies_ms),
    }


def describe_sources(name: str, samples: Sequence[Metrics]) -> Metrics:
    read_count = sum_field(samples, "reads_total")
    fields = {"store": "reads_store_miss_total", "peer": "reads_peer_total", "disk": "reads_disk_total"}
    return {f"{name}_{key}_percent": divide(100 * sum_field(samples, fields[key]), read_count) for key in fields}


def find_max_checkpoint_lag(records: Records, samples: Iterable[Metrics]) -> int | None:
    """Compares each of `samples` with the newest checkpoint that the primary had published in the same second."""
    newest_ids: dict[int, float] = defaultdict(float)
    for sample in records["primary"]:
        ids = newest_ids[sample["second"]], sample["published_checkpoint_id"], sample.get("checkpoint_id", 0)
        newest_ids[sample["second"]] = max(ids)
    adopted = (sample for sample in samples if "checkpoint_id" in sample and sample["second"] in newest_ids)
    return max((int(newest_ids[sample["second"]] - sample["checkpoint_id"]) for sample in adopted), default=None)


def find_largest_source_percent(samples: Sequence[Metrics]) -> float | None:
    """Returns one node's share of the bytes that all sent to their peers."""
    sent_bytes: dict[object, float] = defaultdict(float)
    for sample in samples:
        sent_bytes[get_node_key(sample)] += sample.get("peer_bytes_served_total", 0)
    return divide(100 * max(sent_bytes.values(), default=0), sum(sent_bytes.values()))


def find_maximum(samples: Iterable[Metrics], name: str) -> float | None:
    return max((sample[name] for sample in samples if name in sample), default=None)


def find_max_resident_mib(samples: Iterable[Metrics]) -> float | None:
    return max((sample["process_rss_bytes"] / MIB for sample in samples), default=None)


def describe_start(records: Records, start: Metrics, end: int) -> Metrics:
    """Describes the seconds from one start of a follower to `end`."""

    def select_follower(kind: str) -> list[Metrics]:
        selected = (record for record in records[kind] if record["follower"] == start["follower"])
        return select_seconds(selected, start["second"], end)

    def find_first_second(name: str, minimum: float) -> int | None:
        seconds = [sample["second"] for sample in select_follower("follower") if sample.get(name, 0) >= minimum]
        return int(seconds[0] + 1 - start["second"]) if seconds else None

    seconds = select_follower("reads")
    listen_seconds = start["end"] - seconds[0]["start"] if seconds else 0
    failures = count_failures_after_listening([{"reads": second} for second in seconds], listen_seconds)
    latencies_ms = [second["p99_ms"] for second in seconds]
    return {
        "follower": start["follower"],
        "second": start["second"],
        "listening_after_s": start["end"] - start["start"],
        "ready_after_s": find_first_second("ready", 1),
        "covered_after_s": find_first_second("cache_coverage_percent", 100),
        "filled_after_s": find_first_second("fill_percent", MIN_FILLED_PERCENT),
        "failures_after_listening": failures,
        "p99_under_5_ms_after_s": find_last_slow_second(latencies_ms),
        "p99_ms_by_second": latencies_ms,
    }


def describe_starts(starts: Sequence[Metrics]) -> Metrics:
    """Returns the worst of each time. It is "never" if one follower did not get there within the phase."""
    if not starts:
        return {}
    metrics: Metrics = {"started_failed_after_listening": sum(s["failures_after_listening"].total() for s in starts)}
    for name in ("listening_after_s", "ready_after_s", "covered_after_s", "filled_after_s", "p99_under_5_ms_after_s"):
        values = [start[name] for start in starts]
        metrics[f"started_{name}"] = "never" if None in values else max(values)
    return metrics


def describe_refill(records: Records, phase: Metrics, pack_bytes: int, starts: Sequence[Metrics]) -> Metrics:
    """The refill lasts until every disk has its share."""
    start_second = min((start["second"] for start in starts), default=phase["start"])
    filled_times = [start["filled_after_s"] for start in starts]
    is_filled = bool(filled_times) and None not in filled_times
    refill_seconds = max(filled_times) if is_filled else phase["end"] - start_second

    def count_pack_bytes(end: int) -> float:
        samples = select_seconds(records["primary"], phase["start"], end)
        return pack_bytes + sum_field(samples, "store_bytes_written_total") - sum_field(samples, "log_bytes_total")

    store = select_seconds(records["store"], start_second, start_second + refill_seconds)
    link_bytes = records["plan"][0]["store_mib_per_s"] * MIB * refill_seconds
    phase_store = select_seconds(records["store"], phase["start"], phase["end"])
    followers = select_seconds(records["follower"], phase["start"], phase["end"])
    return {
        "refill_s": refill_seconds if is_filled else "never",
        "store_bytes_per_pack_byte": sum_field(followers, "store_bytes_read_total") / count_pack_bytes(phase["end"]),
        "sends_per_pack": sum_field(phase_store, "pack_bytes_sent") / count_pack_bytes(phase["end"]),
        "store_busy_percent": divide(
            100 * (sum_field(store, "bytes_sent") + sum_field(store, "bytes_received")), link_bytes
        ),
        "refill_percent_of_bandwidth": divide(100 * count_pack_bytes(start_second + refill_seconds), link_bytes)
        if is_filled
        else None,
    }


def describe_phase(records: Records, phase: Metrics) -> Metrics:
    def select_kind(kind: str) -> list[Metrics]:
        return select_seconds(records[kind], phase["start"], phase["end"])

    def is_target(record: Metrics) -> bool:
        start = record.get("start", record["second"])  # A generator's seconds are slightly offset.
        return any(
            target["follower"] == record["follower"] and target["start"] - 1 < start < target["end"]
            for any_phase in records["plan"][0]["phases"]
            for target in any_phase["targets"]
        )

    other_reads = [record for record in select_kind("reads") if not is_target(record)]
    other_samples = [record for record in select_kind("follower") if not is_target(record)]
    node_samples = [sample for role in NODE_ROLES for sample in select_kind(role)]
    ends = {target["follower"]: target["end"] for target in phase["targets"]}
    starts = [describe_start(records, start, ends[start["follower"]]) for start in select_kind("start")]
    metrics = {
        "reads_per_s": divide(sum_field(other_reads, "count"), len(other_reads)),
        **describe_latency("all", select_kind("reads")),
        **describe_latency("others", other_reads),
        **describe_sources("others", other_samples),
        "others_min_coverage_percent": min((s.get("cache_coverage_percent", 0) for s in other_samples), default=None),
        "others_max_checkpoint_lag": find_max_checkpoint_lag(records, other_samples + select_kind("primary")),
        "others_max_staleness_ms": max((sample.get("staleness_ms", 0) for sample in other_samples), default=None),
        "others_unready_seconds": sum(not sample["ready"] for sample in other_samples) if other_samples else None,
        **describe_latency("network", select_kind("network")),
        **describe_latency("writes", select_kind("writes")),
        **describe_starts(starts),
        **describe_sources("targets", list(filter(is_target, select_kind("follower")))),
        **describe_latency("targets", list(filter(is_target, select_kind("reads")))),
        "largest_source_percent": find_largest_source_percent(node_samples),
        **{f"{role}_max_resident_mib": find_max_resident_mib(select_kind(role)) for role in NODE_ROLES},
        "max_descriptor_count": find_maximum(node_samples, "descriptor_count"),
        "max_merge_backlog_bytes": find_maximum(node_samples, "merge_backlog_bytes"),
        "max_merge_pending_bytes": find_maximum(node_samples, "merge_pending_bytes"),
        "max_disk_cache_bytes": find_maximum(node_samples, "disk_cache_bytes"),
        "store_max_object_count": find_maximum(select_kind("store"), "object_count"),
        "store_max_stored_bytes": find_maximum(select_kind("store"), "stored_bytes"),
        "others_cpu_us_per_read": divide(
            1000 * sum_field(other_samples, "process_cpu_ms_total"), sum_field(other_samples, "reads_total")
        ),
        "store_sent_mib_per_s": sum_field(select_kind("store"), "bytes_sent") / MIB / (phase["end"] - phase["start"]),
        "worst_cpu_percent": max((sample["busy_percent"] for sample in select_kind("cpu")), default=None),
    }
    for packs in select_kind("packs"):
        metrics |= describe_refill(records, phase, packs["pack_bytes"], starts)
    return metrics | {"phase": phase["name"], "starts": starts}


def describe_phases(records: Records) -> list[Metrics]:
    phases = [describe_phase(records, phase) for phase in records["plan"][0]["phases"]]
    baseline: Metrics = next((phase for phase in phases if phase["phase"] == "baseline"), {})
    for phase in phases:
        for name in ("others_median", "others_worst", "writes_median", "writes_worst"):
            phase[f"{name}_to_baseline"] = divide(phase.get(f"{name}_p99_ms"), baseline.get(f"{name}_p99_ms"))
    return phases


def describe_run(records: Records) -> Metrics:
    """Returns the metrics that belong to no phase. The minutes count from the start of the readers."""
    counts = {
        record["generator"]: record["verdict"]["checks"]["snapshot_consistency"]["checked"]
        for record in records["check"]
        if record["verdict"]
    }
    # Each check of a reader's history also covers the reads of the writer.
    checked_count = sum(count - counts.get("writes", 0) for name, count in counts.items() if name.endswith(".history"))
    minutes = zip_longest(*(record["p99_ms"] for record in records["minutes"]), fillvalue=0)
    return {
        "worst_generator_p99_ms_by_minute": list(map(max, minutes)) or None,
        "checked_percent": divide(100 * checked_count, sum_field(records["minutes"], "read_count")),
        **describe_latency("bare_network", records["bare-network"]),
    }


def format_table(phases: Sequence[Metrics]) -> str:
    """Returns a Markdown table with a column for each phase."""
    names = sorted({name for phase in phases for name in phase if phase[name] is not None} - {"phase", "starts"})
    rows = [
        [name, *("" if phase.get(name) is None else format_value(phase[name]) for phase in phases)]
        for name in ["phase", *names]
    ]
    return format_rows(rows)


def summarize_run(directory: Path) -> bool:
    """Prints the table and the errors, and writes summary.json. Returns whether the run has no errors."""
    records = read_records(directory)
    phases, run, errors = describe_phases(records), describe_run(records), list_errors(records)
    (directory / "summary.json").write_text(json.dumps({"phases": phases, "errors": errors} | run, indent=1) + "\n")
    print(format_table(phases), format_metrics("whole run", run), *(f"error: {error}" for error in errors), sep="\n")
    return not errors
