# Proofs of freshness in one round trip

**Problem.** A proof went from the follower to the primary, to two log nodes and back the same way. That is two round trips, and two passes through the primary's control thread,
which is 90% busy at the peak. The model had always checked the parallel form, `read_with_quorum_proof`.

## Design

| Option | Result |
| --- | --- |
| The members answer the follower directly on the primary's request | Three hops instead of two, and members would need connections to followers |
| Matching each reply of the primary with the members' replies to the same probe | Needs a table of probes. Not necessary: any two replies prove the earlier of their request times. |
| **Keep the newest reply of each kind, and combine them if their generations are equal** | Chosen |

A follower uses this only after a confirmation that took under 10 ms, within the last 4 s. Until then it sends ordinary probes and tests the members once a second. So a firewall between
followers and log nodes costs nothing, and no read waits for a connection to be opened. Periodic probes stay ordinary: they are cheaper for an idle fleet.

Reads that wait for a proof also used to wake at every publication of a snapshot, most of which only apply a batch. They now wait for a signal that only a newer bound notifies.

## Measurement

In the simulation with 2 ms per round trip, a proof takes 2 ms instead of 4.

On an idle 32-core machine over loopback, with two followers at 40,000 reads/s each, a tenth with `LATEST`, and 20,000 writes/s. Runs of 10 s, in this order, with both changes switched together:

| | Steal time | Median of cached `LATEST`; first reads, ms | p99 of all reads | Control thread of the primary; a follower, cores |
| --- | --- | --- | --- | --- |
| Before | 2.5% | 0.93; 1.47 | 3.5 | 0.76; 0.26 |
| After | 1.1% | 0.76; 1.26 | 2.8 | 0.67; 0.33 |
| After, with at least 500 µs between probes instead of 200 | 1.4% | 0.91; 1.45 | 2.9 | 0.64; 0.29 |
| Before | 0.2% | 0.77; 1.24 | 2.2 | 0.78; 0.26 |
| After, with 500 µs | 0.1% | 0.81; 1.31 | 2.5 | 0.62; 0.29 |

I had expected a third less latency. Over loopback the gain is within the effect of steal time: a hop there costs less than the follower's own threads wait for a CPU. What it does
is move a tenth of a core from the primary's control thread, which limits the write rate, to the followers. The round trip that it saves matters between zones.

## The fetch beside the proof

A get that needed a proof dropped the result of its first lookup, waited, and only then read its page from the disk. It now starts a prefetch, like a request that is queued behind another, and keeps the
result if the overlay shows no change of its row. It waits for the proof first, so that `WAIT` still bounds a refusal when the page cannot be read.

The control thread also asks for the readers' short time slice, since it could not preempt a background thread. That was expected to remove much of its run delay, which only fell from 0.34 to 0.31 s per second.

Both changes and a newly recorded profile for the compiler were measured together, with the same workload, in alternating runs. The runs before had more steal time (0.9 and 0.6% against 0.1 and 0.2%),
which by the table above explains much of the difference. The gap between all `LATEST` reads and the cached ones is the prefetch's own effect.

| ms | Before | After |
| --- | --- | --- |
| Median of `LATEST` reads; of the cached ones | 0.95, 0.97; 0.76, 0.75 | 0.73, 0.80; 0.65, 0.68 |
| Median of first reads; of the cached ones | 1.50, 1.52; 1.26, 1.26 | 1.23, 1.29; 1.14, 1.20 |
| p99 of `LATEST` reads; of all reads | 4.2, 3.7; 2.9, 2.6 | 3.2, 3.0; 2.1, 2.3 |
| Cores of a follower's readers | 2.61, 2.62 | 2.45, 2.64 |
