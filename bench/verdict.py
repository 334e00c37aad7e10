"""Says in a few lines whether the follower kept its promise on the shop workload, and what limited it."""

from collections.abc import Sequence
from operator import itemgetter

from bench.settings import P99_LIMIT_MS, Metrics

BUSY_CPU_SHARE = 0.85
# A cause that affects this many reads can decide the p99.
TAIL_PERCENT = 1


def describe_limit(run: Metrics, null_run: Metrics | None, cpu_count: int) -> str:
    half_p99_ms = run["p99_ms"] / 2
    if (run["store_read_percent"] or 0) >= TAIL_PERCENT:
        return f"the store, which {run['store_read_percent']:.1f}% of the reads needed"
    if run["steal_percent"] >= TAIL_PERCENT:
        return f"the host, which withheld {run['steal_percent']:.1f}% of the follower's CPU time"
    if run["send_delay_p99_ms"] >= half_p99_ms:
        return f"the load generator, which sent 1% of the reads over {run['send_delay_p99_ms']:.2f} ms late"
    if null_run and null_run["p99_ms"] >= half_p99_ms:
        return f"the device and the kernel: a server that only reads the device has {null_run['p99_ms']:.2f} ms"
    usage = f"{run['busy_cpus']:.1f} of its {cpu_count} CPUs were busy"
    if run["busy_cpus"] >= BUSY_CPU_SHARE * cpu_count:
        if run["cores"] < run["busy_cpus"] / 2:
            return f"other processes on the follower's CPUs: {usage}, {run['cores']:.1f} of them with the follower"
        return f"the follower's CPU time: {usage}"
    return f"no saturated resource: {usage}, and a read took {run['device_reads_per_read']:.2f} device reads"


def format_verdict(runs: Sequence[Metrics], errors: Sequence[str], cpu_count: int) -> str:
    """Also judges the worst run of the shop workload, if fstore had one."""

    def find_worst_run(system: str) -> Metrics | None:
        shop_runs = [run for run in runs if (run["system"], run["phase"]) == (system, "shop")]
        shop_runs.sort(key=itemgetter("p99_ms"))
        return shop_runs[-1] if shop_runs else None

    lines = [""]
    if runs:
        result = "no wrong answer" if all(run["passed"] for run in runs) else "A CHECK FAILED"
        lines.append(f"Answers: {result}.")
    if any(run["checker_stalls"] for run in runs):
        lines.append("Warning: the checker fell behind and slowed the generator.")
    if worst_run := find_worst_run("fstore"):
        promise = "keeps" if worst_run["p99_ms"] < P99_LIMIT_MS else "MISSES"
        lines += [
            f"Latency: a p99 of {worst_run['p99_ms']:.2f} ms at {worst_run['reads_per_s']:,.0f} reads/s {promise} the "
            f"promise of {P99_LIMIT_MS} ms.",
            f"Limit:   {describe_limit(worst_run, find_worst_run('null'), cpu_count)}.",
        ]
    return "\n".join([*lines, *(f"Error:   {error.splitlines()[0]}" for error in errors)])
