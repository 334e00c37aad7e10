# Attributing slow seconds

## Problem

In 5 of 24 benchmark steps the p99 was 29 to 109 ms, and nobody could say why. The health check `reads_slow` averages over 10 s, and misses the worst
kind of delay: a request that waits in its socket for a stalled thread is timed only from its `recv`.

## Options

| Option | Why not |
| --- | --- |
| Kernel timestamps on every receive | Exact, but `recvmsg` with a control message on the hottest path, and nothing under TLS without changes there |
| A trace of events in a ring, dumped on a slow second | Needs a tool to read it, and the causes are mostly outside the process |
| Sampling stacks or `perf` | Needs privileges |
| **Counters once a second, and the gaps between each reader's polls** | Chosen. A reader pays one clock read per poll. |

A gap of D between two polls of one of n readers delays (D - 5 ms) / n of a second's reads by over 5 ms. A gap in which the thread slept may only mean
that no request came. It counts on a node with over 2,000 reads/s per reader, and only as far as the kernel reports steal time or run delay.

The cause is whatever explains the most reads. A stall counts twice, because the disk reads that are in flight during it look slow too.
Steal time has a resolution of 10 ms per CPU, which is just enough: the smallest stall that makes a second slow is 15 ms on every reader.

## What it found

On an idle 32-core machine, with four CPUs for each follower:

| Workload | Verdict | Evidence |
| --- | --- | --- |
| Two followers at 80,000 reads/s and 25,000 writes/s, on one device | `device` | Half of the device reads took over 5 ms or waited as long, at 86,000 a second in all. Steal time and stalls were under 1%. |
| The first seconds after a restart | `device` | 62,000 to 78,000 device reads a second for an empty memory |
| The peak workload: 12 GiB behind 1 GiB, two followers, log nodes | The CPUs | 3.96 of 4 were busy: readers 3.08, control 0.21, adoption 0.18, warm 0.14, fetch 0.07. Each follower served 70,800 reads/s and refused 13,700. |

The profile of the last is flat: `send` has 17% of the samples, `recv` 10%, `io_submit` 7%, the lookups of rows 7% and LZ4 5%, and no function outside the kernel
over 3.2%. A read takes 37 µs of a reader, against 28 µs for the null server. The target of 2 ms at that rate is missed.

Three of the first verdicts were wrong, and changed the rules:

- A second in which the traffic paused was blamed on `adoption`: the pause was a long sleep, and the rest of the second had run delay. A sleep now counts only if
  the work after it is at least a tenth as long.
- A saturated reader was blamed on the `device`, because it takes its completions late.
- The peak workload was blamed on `other_processes`, because only three of the node's threads counted as its own. Now all do.

## Pacing fills

No slow second of a filled follower was caused by fills. Older packs that a peer holds are paced all the same, since an empty follower writes as fast as its peers send: the time per
MiB doubles every 50 ms while over 100 reads a second take more than 2 ms. An empty follower under 40,000 reads/s, beside a filled one on the same device, had a p99 of
1.5 ms in its second second, against 451 ms for the [baseline](disk-submission.md#measurement). That is one run each, and the baseline differs in two more ways, so
it does not show what pacing gains by itself. The later seconds were equal, at 1.2 to 2 ms.
