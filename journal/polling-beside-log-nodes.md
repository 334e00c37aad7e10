# Why log nodes slowed cached reads

**Problem.** The median of cached reads was 44 µs in version 0.5.0 with log nodes, and 33 µs in version 0.4.0, which has none.

**Cause.** One binary shows the difference. In three runs it had 44, 38 and 34 µs without log nodes, and 66, 49 and 45 µs with them. The log then arrives in thousands of batches a second instead of 80,
and the follower's control thread takes 0.09 cores instead of 0.02. Its turns count as the readers' run delay, of which [polling](reader-scheduling.md) tolerates 3%. So the two readers slept more, and used 1.27 cores instead of 1.5.

| Option | Result |
| --- | --- |
| Tolerate 30%, as a log node does | The readers used 1.52 cores instead of 1.21, in one run. Rejected: a reader would also poll beside long turns, for whose end it then waits. |
| Subtract 50 µs for each of the thread's time slices | Not built. 4,000 short turns a second would excuse a long one. |
| **Do not count an interruption of a poll that lasts at most 100 µs** | Chosen. It delays a request no more than a wakeup does, and needs no new constant. |

## Result

Commits 3d3d7226 and 5c096e3d alternated on an idle machine with 32 AMD EPYC vCPUs. Each list has three runs of 10 to 15 s, with one tenant.

| `bench/run.py` | Median before, µs | After | p99 before, ms | After |
| --- | --- | --- | --- | --- |
| `cached --followers 4 --data-mib 1024` | 46, 43, 36 | 38, 34, 41 | 0.38, 0.31, 0.24 | 0.26, 0.23, 0.26 |
| The same with `--log-nodes 3` | 60, 65, 49 | 49, 40, 53 | 0.47, 0.63, 0.33 | 0.38, 0.27, 0.42 |
| `ssd --phases shop --log-nodes 3 --data-mib 3072` | 127, 118, 124 | 125, 110, 117 | 0.89, 0.80, 0.81 | 0.82, 0.71, 1.32 |

The ranges overlap, and the first row, which the change should not affect, moved as well. Within each run, log nodes raised the median 1.30, 1.51 and 1.36 times before, and 1.29, 1.18 and 1.29 times after.
The readers' cores rose from between 1.26 and 1.29 to between 1.31 and 1.43. One second of the last run had a p99 of 42 ms, which was not examined.

**About two thirds of the difference remain.** The control thread still shares the readers' CPUs, and its turns during a request still count as contention. Sending followers fewer and larger batches would delay
the visibility of writes and every `LATEST` read, and was not tried.
