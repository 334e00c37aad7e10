# Health

**Problem.** `fstore status` said `healthy` with a read p99 of 2.5 s, with a coverage of 41%, and with a full file system. The log, the
status command and the alert rules each had their own list of conditions, and none of them knew a cause.

| Option | Verdict |
| --- | --- |
| Add the conditions to all three | They had already diverged, and a metric cannot carry an error message. |
| Let `fstore status` derive them from `INFO` | It sees one second, cannot tell a lasting state from a passing one, and writes no log. |
| One list in the node | Chosen. A check is a function of two samples, 10 s apart. The log, `INFO` and the metrics publish its result, and the status and one alert rule only pass it on. |

- **No problem affects `/readyz`.** Most affect all followers at once, and a load balancer would remove them all.
- **The existing latency histograms could not be used.** They include reads that ask to wait, so a client with `LATEST` would have
  kept its node degraded. Reads that waited only for pages have a histogram of their own.
- Conditions that a takeover or a checkpoint causes for a moment must last 5 s. Counts need no delay, since they stay for the window.
- `disks_too_small` is separate from `coverage_low`, and starts at a tenth of free space, so that it comes first.
- A peer's latency is shown in that peer's row, summed over all nodes that use it. A table by pair would have 992 cells for 32 nodes.
  The metrics have the pairs.
- The status command still derives the old conditions for nodes of 0.2.0, or a rollout could not rely on it.

The node times a read from when it receives it, so a slow network or a full socket buffer is invisible here.
