# Auditing log nodes on real processes

**Problem.** The model and the simulation check the quorum log, but neither runs the real file I/O, sockets and routers. SIGKILL also keeps the page cache,
so no test on real processes could tell whether a log node syncs before it acknowledges.

## Losing unsynced writes

A library for `LD_PRELOAD` keeps each `pwrite` to the log file in memory until the thread's `fdatasync`. It needs no privileges, unlike a FUSE file system.

| Defect that was built into the log node | Result of `test_power_loss_on_all_machines` |
| --- | --- |
| Frames are never synced | Fails: no member has the generation, so no node takes over |
| Syncs stop having an effect in the middle of a generation | Every later write is lost. This is the test's second case. |
| A frame is acknowledged while its sync runs | **Passed three times out of three** at first, because the kill rarely hit the window of 1 ms. It fails three times out of three since the test holds all syncs before the kill. |

## Aiming

The page store holds one PUT, or applies it without a reply, or applies it late. The node that sent it is then killed or paused.

The first version intercepted "the next PUT of the root", which with a checkpoint every 200 ms was rarely that of the switch. Now the primary's checkpoints fail first,
and the tool's own update is skipped. The audit counts that the PUT was intercepted, but cannot prove that a switch had begun when it intercepts a segment.

## Results

340 faults and 2.3 million recorded operations, on four builds, showed no lost write and no wrong answer. 72 further faults without proxies (35 power losses, 19 lost
zones and 18 interrupted takeovers) at 3,000 writes/s passed the checks of `fstore bench`.

Four runs failed a time limit, on a machine with a load average of 100 to 210:

- Three routed writes were answered after 4.2, 4.5 and 4.6 s instead of 4 s. The last had 16 MiB, and was answered 3.7 s after the primary's failure. That is within the
  manual's promise, but the checker counts from the request. The other two happened while the CPUs were most oversubscribed, and are unexplained.
- At 3,000 writes/s with TLS, followers could not connect through the test's proxies for 30 s, while the primary committed. The routers lost all proxied nodes
  at the same time, so the proxies' one thread was probably starved.

Three faults took 90 s on two contended cores, so the audit runs only with `--long`. `tests/faults/test_unstored_writes.py` has the scenarios that need no timing.

The one routed write that fails in each unplanned failover of `bench/run.py failover` was `INDETERMINATE` in six cases out of six. The router had sent it to the failed primary.
