# Recovering from an overload

**Problem.** After [an hour at the peak](peak-soak.md), a review of the code suspected two feedback loops: a full overlay closes the stream and drops the cached rows, and shedding leaves no CPU time for adoption.
The goal: at 1.5 times its capacity, a follower serves 90% of it and stays within two checkpoints; within 10 s of a return to 70%, the p99 is under 5 ms and no read fails.

`bench/run.py recovery` measures that on the peak workload. The capacity is the rate of a closed loop on 250 connections. All runs here are single ones on a virtual machine that was compiling meanwhile,
often with 5 to 45% steal time. So their counts and CPU times are valid, and **their latencies are only indicative.** The longest overload lasted 84 s, and all runs precede the single queue for fills.

## What still held

On f8f26183, with 4 CPUs and 6 GiB behind 512 MiB, 40 s of overload:

| Suspicion | Measured |
| --- | --- |
| Refusals displace reads | No. 79,300 reads/s were served, or 112% of the closed loop's 70,800. A backlog batches the system calls. |
| Shedding outlasts the load | No. 1,551 and 37 reads were refused in the first two seconds afterwards, and none in the next nine. Later stalls of the machine caused new refusals. |
| A full overlay closes the stream | No longer, since [the stream has a queue](bug-follower-never-rejoins-stream.md). No follower logged an ended stream. |
| A full overlay drops the cached rows | Yes. If the log had paused before the newest checkpoint, the node restarted from that. |
| Adoption starves | Yes. It ran for 0.14 s per second and waited for 0.5, and nearly every adoption gave up warming. |

The loop closes through the memory. With 2 CPUs and 256 MiB, late adoptions let the overlay grow from 53 to its limit of 128 MiB, which took the cache from 130 down to 31 MiB. A read then needed 2 pages from the disk instead of 1, so
**70% of the former capacity still saturated the CPUs**, and adoption stayed late. The full overlay also paused the log, so reads with `MAXSTALE` waited for a second each, and delayed the others on their connections.

## Reserving CPU time

At 50,000 writes/s adoption needs about 0.28 cores. Nice 5 promises a quarter of a CPU against one reader, but the control, warm and fetch threads compete too, which leaves 18%.
The settings were switched every 4 s in one overload of a follower with 2 CPUs, for 12 measured seconds each:

| Setting | Adoption: running; waiting, s/s | First phase, ms | Warm thread: running; waiting | Reads/s |
| --- | --- | --- | --- | --- |
| Adoption at nice 5 | 0.16; 0.75 | 1,148 | 0.15; 0.39 | 40,200 |
| **At nice 0 (kept)** | 0.26; 0.42 | 898 | 0.15; 0.42 | 37,800 |
| That, and slices of 0.3 ms for adoption, warm and fetch | 0.24; 0.42 | 998 | 0.14; 0.41 | 37,800 |
| That, and they preempt when they wake up | 0.27; 0.43 | 907 | 0.16; 0.29 | 38,200 |
| At nice 0, and the readers at nice 5 | 0.28; 0.20 | 801 | 0.17; 0.36 | 37,000 |

The kernel follows the weights, so the reserve is one priority less, not one more controller. It costs 6% of the reads served in an overload on 2 CPUs. An adoption that is on schedule sleeps after each 0.2 ms, whatever its weight.
[Earlier](adoption-lag.md#the-bound) this was rejected because it only moves the threshold. That is true, but the threshold was below what the peak's writes need, and the deadline for warming still bounds the rest.

| Not kept | Why |
| --- | --- |
| A lower priority for the readers | It gives adoption little more, and the readers lose against every other process |
| A priority that follows the lag | An unprivileged thread cannot raise its priority again |
| All background threads on one CPU, beside its reader | In an overload on 4 CPUs adoption got 0.07 cores, and waited 3 s for its packs |
| Three readers on four CPUs | Side by side at 46,500 reads/s, they took 76 s of CPU time instead of 87. The generator was overloaded, so the latencies show nothing. Worth repeating on an idle machine. |
| One limit from the queue delay, the adoption lag and the fill lag, which routers learn; slowing the writes | Not built. With the reserve, no run needed them unless other processes took the CPUs. |

## Flow control

A node now remembers the roots of the last 10 s. If its overlay fills before the log has reached the newest checkpoint, it adopts the newest one that the log has reached. If there is none, it applies the log up to the next
checkpoint, which the primary's own limit bounds. Only a node that has not seen those roots restarts. It has been away, and becomes current sooner that way.

The first version repeated such an adoption until it succeeded. In simulation seed 417 its manifests had been deleted, and three followers adopted nothing for 8 s. A failure other than an unavailable store now restarts the node.

The first version also stayed stale for longer than the restart had: up to 15 s instead of 7, at over 30% steal time. The log was paused while each adoption waited 2 to 3 s for its packs. A full overlay therefore ends the warming at once.

Each node still derives its overlay limit from its own memory. The primary's limit would [exceed a small follower's memory](bug-small-memory-limit-exceeded.md).

## Results

`recovery --follower-cpus 2 --data-mib 2048 --memory-mib 256 --capacity 28000 --normal-seconds 3 --seconds 20 --recovery-seconds 18`, at under 2% steal time. Other processes took about a tenth of the CPUs during the overload.

| | f8f26183 | Nice 0 and the earlier checkpoints | And warming ends |
| --- | --- | --- | --- |
| Served in the overload, % of 28,000 | 105 | 105 | 104 |
| Most checkpoints behind; largest overlay, MiB | 3; 128 | 1; 87 | 1; 86 |
| Afterwards: failed reads; the last second with one | 30,819; 17 | 123; 2 | 787; 2 |
| Afterwards: the median second's p99, ms | 1,242 | 10 | 15 |

The overlay never filled in the last two runs, so the gain is the priority's alone.

The same, with busy loops that take half of both CPUs during the overload. The other threads then need most of the rest, so every build falls behind. The last run also had 13 to 19% steal time, and the others none.

| | f8f26183 | Nice 0 and the earlier checkpoints | And warming ends |
| --- | --- | --- | --- |
| Served in the overload, reads/s of 42,000 | 3,500 | 3,600 | 1,500 |
| Most checkpoints behind; restarts | 10; 1 | 6; 0 | 3; 0 |
| 17 s afterwards: staleness, ms | 4,256 | 4,308 | 2 |
| Then served, reads/s of 19,600 | 12,400 | 6,700 | 18,500 |

So keeping the rows is worse than the restart, unless warming ends too. Only the last build leaves the bad state, and it still refused reads after 18 s.

## What stands in the way

**The p99 at 70% is above 5 ms, also before the overload.** A saturated reader needs 38 µs per read, and one at 70% of that rate 52, because it batches less. The other threads take 0.8 cores at any read rate. So 70% of the closed loop's rate keeps
3.4 of 4 CPUs busy, and the readers wait for a CPU for 0.6 s per second. Only cheaper reads, adoptions and proofs change that.

**A follower that loses half of its CPU time under the peak's writes does not recover within 10 s.** Its reads exceed what is left about tenfold, and many time out instead of being refused; see [the limits of the detection](read-overload.md#bursts-of-over-64-kib),
though that cause was not traced here. Slowing the writes would help such a node, at the cost of all others.
