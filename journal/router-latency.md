# The router's slow seconds

**Problem.** The router failed no read, but [single seconds](router.md#every-fault-on-one-machine) had a p99 of 20 to 800 ms. Builds with only hedging or only
ejection had not shown that, so we suspected their interaction. That was wrong.

A temporary build logged every attempt of each read over 4 ms: the node, its outstanding reads, whether a connection was open, and denied hedges. It also logged
each change of a node's rank, and each stall of a router thread.

## Causes

| Seen in the trace | Cause | Change |
| --- | --- | --- |
| Reads waited up to 110 ms for a connection, in a router's first burst, and up to 37 ms to a restarted node. | Linux doubles a descriptor table on demand, and a process with threads then waits for an RCU grace period. A loop of `dup` stalled for 20, 36, 31 and 39 ms at 256, 512, 1,024 and 2,048 descriptors. | Nodes and routers expand the table at startup. The loop then has no stall. |
| Most spikes had reads without a connection. | The pool had one spare, so each stall that was longer than those before it opened dozens. | Each user has connections for 20 ms of its reads, also to nodes that are not ready yet. |
| A restarted node had 50 outstanding reads a few milliseconds after it was ready. | A hundred timely replies restored its weight. | Its weight has a limit that rises with time. |
| The hedge delay was 8 ms when a node was cut off. | One stall delays all outstanding reads, and each raised the estimate by a tenth. | The delay takes 0.35 s to double. |
| An idle router gave all other machines a weight of 0.02. | Only a probe faster than the hedge delay raised a weight. | Every answered probe does. |
| All nodes and router threads stalled together. The p99 was 15 to 63 ms without a fault, and 109,000 reads failed in a rolling restart. | The host ran other machines: the CPUs waited for 542 s in a run of 151 s. | The benchmark reports the worst second's steal time. |
| All other followers were slow while an empty one filled its disk. | They send it the database, from a device that they share. This is inferred from the timing. | None. No choice of node avoids it. |

Only the spare connections were measured by themselves, in two rounds with two followers on 8 CPUs. Without them, the largest spike of the rolling restarts had 1,306 slow reads, of which 1,031
waited for a connection. With them it had 440 and 90. The worst seconds, 23 and 13 ms against 6 and 18, were within the noise. Each change in the router has a test in virtual time.

**Not built: multiplexing.** Tagged replies on one connection per node would remove the pool, and batch system calls under load. But a node's fairness, its
detection of overload and its backpressure all work by connection.

## Results

The worst second's p99 in ms. No read failed.

| Fault | 32 CPUs, 4 followers, 48,000 reads/s: d59d12c | 702b322 | Steal time in that second, % | 8 CPUs, 2 followers, 12,000 reads/s: fa8de3d | a97ee90 |
| --- | --- | --- | --- | --- | --- |
| None | 4.9, 2.0 | 0.83, 0.91, 6.6 | 0.1, 0.6, 6.5 | 2.1, 0.82, 1.3 | 1.4, 1.2, 1.2 |
| Paused | 67, 22 | 5.3, 9.4, 8.1 | 0.2, 0.2, 3.5 | 2.1, 1.2, 1.1 | 0.95, 3.3, 1.3 |
| Cut off | 5.9, 23 | 0.74, 0.89, 7.3 | 0.1, 0.8, 0.1 | 1.3, 0.96, 3.6 | 0.79, 0.96, 0.88 |
| Slow | 1.4, 3.9 | 1.3, 2.0, 1.3 | 0, 1.6, 0.1 | 4.4, 2.2, 4.4 | 1.4, 1.5, 1.4 |
| Throttled | 1.4, 12 | 0.94, 1.7, 1.0 | 0.1, 0.7, 0.2 | 5.1, 4.9, 2.0 | 1.3, 1.3, 1.4 |
| Killed | 1.5, 1.7 | 0.67, 6.2, 1.7 | 0, 0.2, 0.1 | 2.0, 1.8, 1.8 | 0.74, 0.89, 1.6 |
| Rolling restart | 2.6, 6.4 | 1.0, 2.7, 21 | 0, 0.7, 0.5 | 4.2, 8.7, 10 | 1.5, 3.2, 2.4 |
| Empty | 7.0, 797 | 26, 134, 49 | 0.1, 0.2, 0.3 | 12, 2.9, 4.7 | 2.1, 2.1, 5.6 |

Old and new did not alternate, the followers changed too, and the large machine had 6 GiB of rows instead of 12. There, 13 of 135 seconds were above 5 ms. Those runs had no trace, so
the first second of the pause, and the single seconds after a restart or a healed partition, are unexplained. One candidate for the pause is [the preference](router-affinity.md#the-trade-off)
for one follower; but an earlier run with the same preference had 0.69 ms in that second.

Two runs at 80,000 reads/s, on about 3327fd6, exceeded what the one device carries. Seconds without a fault had up to 57 ms, and the empty follower caused a backlog of 3 s, with 107 and 246 failed reads within its phase.

### Separate machines

Eight followers with 8 CPUs, each beside a generator and its proxy, on a97ee90: `bench/fleet.py machine full-copies --path PATH --data-mib 3072 --read-rate 10000 --store-mib-per-s 0
--bench-option value-format=json merchant-tenants --phases baseline=10 pause=9 slow=9 external-cut-off=9 kill=15 rolling-restart=5 empty-restart=15`. For the partition, `ip rule` dropped
the traffic between one follower's port and the other machines for 6 s. The [manual](performance-0.3.0.md#the-router) has the figures.

The network was tunnelled on the same CPUs. At 30,000 reads/s each, in one run on 44dbfc8, they were up to 97% busy and the bare network's median second had a p99 of 170 to 380 ms. Then 8,292 of 26 million reads
failed, most of them while a follower was killed. We did not try 40,000.

## Overload

**Refusals were multiplied.** With the device limited to 9,000 operations a second, the router added 40% to the requests in one run, half of it for refusals. The refusals of one slow node are repeated outside the budget unless the
others refuse too. But nodes have a backlog for seconds before they refuse, so the first to do so looked like the only slow one. A reply that takes 500 ms now counts like a refusal.
Only the test in virtual time was repeated after that.

**Recovery takes 3.6 s**, in each of three runs of `bench/router.py overload --data-mib 6144 --seconds 6` on 702b322, against an aim of 2 s. It was 1.6 and 2.6 s while nodes refused after 0.4 s instead of 2 to 4 s.
The trace shows that the nodes stop refusing when the flood ends. The last reads had then waited 3 s in the router's input, because their sessions were at the limit of outstanding reads or draining, and
the nodes answered them all. These attempts ran on a busy machine, where the unchanged router took 4.5 s and direct connections had their first normal second 0.6 s after the flood:

| Attempt | Normal after, s |
| --- | --- |
| After a node's refusal, the router refuses that session's reads that have waited 100 ms in its input. | 3.6, 4.6, 4.6 |
| 8,192 outstanding reads per session instead of 1,024 | 3.5, 4.5 |
| That, and a pipeline never drains to leave a healthy node | Over 5.5, with the machine saturated |

None was kept. What is left is for the router to detect open-loop clients itself, as a node does, and refuse their reads before they are queued anywhere.

**Affinity through a stall, reverted.** A pipeline stays on one node once it is 10 ms old or hedges have spent the budget, which raises the misses when the device is behind. We let pipelines divide
until the budget was overdrawn. The fleet then served 80%, 79% and 62% of its capacity under overload, against 83%, 62% and 69%, and faults near the device's limit showed no difference. Above that limit, repeats
for order rose from 1 to 3% of the reads to 6 to 18%. The builds a97ee90 and 702b322 of the results above still had this change.

## Cost

`bench/router.py cost --seconds 3 --warmup-seconds 1 --read-rate 2500`, each proxy on one of 32 CPUs, 702b322:

| | HAProxy 2.6 | Router | Ratio of the medians |
| --- | --- | --- | --- |
| 1,000 reads per CPU second | 33.3, 36.0, 35.1 | 32.4, 27.9, 29.8 | 85% |
| With pipelines of 16 | 547, 511, 527 | 360, 344, 367 | **68%** |
| p99 at 10,000 reads/s, minus that of direct connections, ms | 0.22, 0.21, 0.31 | 0.18, 0.28, 0.13 | 0.83 |

One round on 8 CPUs had 103% and 83%. Both proxies make one `recv` and one `send` per pipeline and direction; the router spends 26% of its time in user space, and HAProxy 10%. Three changes were measured
only together, from 64%:

- A thread stops dividing pipelines above a moving average of two thirds busy. At 95% over fixed intervals, it alternated between dividing all and none.
- The next waiting request is prefetched. Cache misses on it were 3% of the profile.
- A short argument is appended in one piece.

The rest of the profile is flat. Adding the router to the [recorded profile](miss-cpu.md) was not tried.
