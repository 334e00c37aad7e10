"""Shows where the time of a fleet's run went: when its machines finished, what they did, and what reads waited for."""

import json
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

from bench.cluster import MIN_FILLED_PERCENT
from bench.fleet.report import Records, read_records, select_seconds, sum_field
from bench.settings import Metrics
from bench.summary import format_rows, format_value

Activity = dict[str, list[Metrics]]  # By host.

LAST_MACHINE_COUNT = 3
MIN_PROGRAM_PERCENT = 2
# In the order in which they name a machine that has several.
ROLES = {"primary": "primary", "follower": "follower", "cache": "cache", "log": "log", "reads": "client"}


@dataclass(frozen=True)
class Job:
    """The part of a phase that one machine does. Times are Unix times."""

    host: str
    start: float
    end: float


def read_lines(directory: Path, pattern: str) -> list[Metrics]:
    return [json.loads(line) for path in sorted(directory.rglob(pattern)) for line in path.read_text().splitlines()]


def select_intervals(activity: Activity, hosts: Iterable[str], start: float, end: float) -> list[Metrics]:
    return [interval for host in hosts for interval in activity[host] if start < interval["end"] <= end]


def describe_activity(intervals: Sequence[Metrics]) -> Metrics:
    """Returns the shares of the CPU time, and the rates of the average machine."""
    totals: dict[str, Counter[str]] = defaultdict(Counter)
    for interval in intervals:
        for group in ("cpu_s", "program_s", "device", "network"):
            totals[group].update(interval[group])
    if not (cpu_seconds := totals["cpu_s"].total()):
        return {}
    seconds = sum(interval["end"] - interval["start"] for interval in intervals)
    shares = {name: 100 * total / cpu_seconds for name, total in totals["program_s"].most_common()}
    return {
        "cpus": round(cpu_seconds / seconds),
        **{f"{state}_%": 100 * totals["cpu_s"][state] / cpu_seconds for state in ("user", "kernel", "steal", "iowait")},
        "idle_%": 100 * totals["cpu_s"]["idle"] / cpu_seconds,
        "programs_%": {name: round(share) for name, share in shares.items() if share >= MIN_PROGRAM_PERCENT},
        "device_busy_%": totals["device"]["busy_ms"] / 10 / seconds,
        "device_reads/s": totals["device"]["reads"] / seconds,
        "written_MB/s": totals["device"]["written_bytes"] / 1e6 / seconds,
        "received_MB/s": totals["network"]["received_bytes"] / 1e6 / seconds,
        "sent_MB/s": totals["network"]["sent_bytes"] / 1e6 / seconds,
        "packets/s": totals["network"]["packets"] / seconds,
        "max_disk_GB": max(interval["used_disk_bytes"] for interval in intervals) / 1e9,
    }


def format_table(rows: Iterable[tuple[str, Metrics]]) -> str:
    if not (filled_rows := [(label, metrics) for label, metrics in rows if metrics]):
        return ""
    cells = [[label, *map(format_value, metrics.values())] for label, metrics in filled_rows]
    return format_rows([["", *filled_rows[0][1]], *cells])


def find_percentile(values: Sequence[float], percent: float) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def describe_jobs(name: str, jobs: Sequence[Job], activity: Activity, hosts_by_role: dict[str, list[str]]) -> str:
    """A job that has not finished has an infinite end."""
    start = min(job.start for job in jobs)
    half, most, last = (find_percentile([job.end for job in jobs], percent) - start for percent in (50, 90, 100))

    def describe_job(job: Job, end: float = math.inf) -> list[Metrics]:
        return select_intervals(activity, [job.host], job.start, min(job.end, end))

    working = [interval for job in jobs for interval in describe_job(job, start + most)]
    rows = [("unfinished machines, up to 90%", describe_activity(working))]
    for role, hosts in hosts_by_role.items():
        rows.append((f"{role}, up to 90%", describe_activity(select_intervals(activity, hosts, start, start + most))))
    ordered_jobs = sorted(jobs, key=lambda job: job.end)
    for job in [ordered_jobs[len(jobs) // 2], *ordered_jobs[-LAST_MACHINE_COUNT:]]:
        label = f"{job.host}, from {job.start - start:.0f} to {job.end - start:.0f} s"
        rows.append((label, describe_activity(describe_job(job))))
    times = f"half after {half:.0f} s, 90% after {most:.0f} s, the last after {last:.0f} s"
    return f"## {name}: {len(jobs)} machines; {times}\n\n{format_table(rows)}"


def list_node_jobs(records: Records, kinds: Iterable[str], is_finished: Callable[[Metrics], bool]) -> list[Job]:
    """Returns the time from each node's first sample to the first for which `is_finished` holds."""
    hosts, start_time = {plan["machine"]: plan["host"] for plan in records["plan"]}, records["plan"][0]["start_time"]
    samples_by_node = defaultdict(list)
    for kind in kinds:
        for sample in records[kind]:
            samples_by_node[sample["machine"], kind, sample[kind]].append(sample)
    return [
        Job(
            hosts[machine],
            start_time + samples[0]["second"],
            start_time + min((sample["second"] + 1 for sample in samples if is_finished(sample)), default=math.inf),
        )
        for (machine, *_), samples in samples_by_node.items()
    ]


def describe_histogram(samples: Sequence[Metrics], name: str, read_count: float) -> Metrics:
    """The percentiles are upper bounds, and count a read without such an event as 0."""
    counts: Counter[float] = Counter()
    for sample in samples:
        prefix = f"{name}_le_"
        counts.update({float(key[len(prefix) : -6]) / 1000: sample[key] for key in sample if key.startswith(prefix)})
    if not (event_count := counts.total()) or not read_count:
        return {}

    def find_bound_ms(percent: float) -> float:
        allowed_count = read_count * (1 - percent / 100)
        return min(bound for bound in [0, *counts] if sum(n for b, n in counts.items() if b > bound) <= allowed_count)

    total_ms = sum_field(samples, f"{name}_sum_us_total") / 1000
    return {
        "per_100_reads": 100 * event_count / read_count,
        "mean_ms": total_ms / event_count,
        "ms_per_read": total_ms / read_count,
        "p50_ms_at_most": find_bound_ms(50),
        "p99_ms_at_most": find_bound_ms(99),
        "over_5_ms_per_100_reads": 100 * sum(count for bound, count in counts.items() if bound > 5) / read_count,
    }


def describe_reads(records: Records, phase: Metrics) -> str:
    def select_kind(kind: str) -> list[Metrics]:
        return select_seconds(records[kind], phase["start"], phase["end"])

    lines = []
    for kind in ("reads", "writes", "network"):
        if seconds := [second for second in select_kind(kind) if second["count"]]:
            p50, p99 = (statistics.median(second[name] for second in seconds) for name in ("p50_ms", "p99_ms"))
            count, failed_count = (sum_field(seconds, name) for name in ("count", "failed"))
            lines.append(f"- {kind}: {count:.0f}, {failed_count:.0f} failed; median p50 {p50:.3g}, p99 {p99:.3g} ms")
    rows = []
    for role in ("router", "follower"):
        samples = select_kind(role)
        names = {key.removesuffix("_sum_us_total") for sample in samples for key in sample if "_sum_us_" in key}
        read_count = sum_field(samples, "reads_total")
        rows += [(f"{role} {name}", describe_histogram(samples, name, read_count)) for name in sorted(names)]
        if read_count and (cpu_ms := sum_field(samples, "reader_cpu_ms_total")):
            lines.append(f"- {role}s: {read_count:.0f} reads, {1000 * cpu_ms / read_count:.1f} µs of a reader each")
    return "\n".join([*lines, "", format_table(rows)])


def group_hosts(records: Records, imports: Sequence[Job]) -> dict[str, list[str]]:
    hosts = {plan["machine"]: plan["host"] for plan in records["plan"]}
    roles = {job.host: "storage" for job in imports}
    for kind, role in ROLES.items():
        roles = {hosts[record["machine"]]: role for record in records[kind]} | roles
    roles.setdefault(hosts[0], "store")
    return {role: [host for host in roles if roles[host] == role] for role in sorted(set(roles.values()))}


def format_timeline(directory: Path) -> str:
    activity: Activity = defaultdict(list)
    for interval in read_lines(directory, "activity-*.jsonl"):
        activity[interval["host"]].append(interval)
    records, imports = read_records(directory), [Job(**job) for job in read_lines(directory, "import-*.jsonl")]
    hosts_by_role = group_hosts(records, imports)

    def is_filled(sample: Metrics) -> bool:
        return bool(sample.get("disk_cache_bytes") and sample.get("fill_percent", 0) >= MIN_FILLED_PERCENT)

    jobs_by_phase = {
        "import": imports,
        "fill": list_node_jobs(records, ("follower", "cache"), is_filled),
        "ready": list_node_jobs(records, ("follower",), lambda sample: bool(sample.get("ready"))),
    }
    sections = [describe_jobs(name, jobs, activity, hosts_by_role) for name, jobs in jobs_by_phase.items() if jobs]
    for phase in records["plan"][0]["phases"]:
        start, end = (records["plan"][0]["start_time"] + phase[name] for name in ("start", "end"))
        table = format_table(
            (role, describe_activity(select_intervals(activity, hosts, start, end)))
            for role, hosts in hosts_by_role.items()
        )
        sections.append(f"## {phase['name']} at {phase['start']} s\n\n{table}\n\n{describe_reads(records, phase)}")
    return "\n\n".join(sections)
