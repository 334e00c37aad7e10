# Reader latency without pinning

**Problem.** Unpinned, the shop workload had a p99 of 1.5 to 5.9 ms, against 0.35 to 0.55 ms pinned.

**Cause.** In a `sched_switch` trace of two followers, the generator and the primary on 9 CPUs, readers spent 985 ms per second
in run queue waits of over 0.3 ms, while 2.2 CPUs were idle on average. The generator's threads were ahead of them for 60%
of that time, and adoption for 3%. So `--unpinned` mostly measures clients that share the servers' CPUs. That kernel has a
4 ms tick, and its command line has a nonstandard `sched_vcpu_pack=15`, whose effect was not examined.

`--cpus-per-follower` was added for the other case: default options, on CPUs that the clients do not use.

## Options

Settings were switched every 2.1 s under the full workload on 32 CPUs. Each cell is the median of six to eight per-second
p99s from three runs, in ms. The scatter is large.

| Reader threads | Generator on the same CPUs | Generator on its own |
| --- | --- | --- |
| Unchanged | 1.6 | 5.2 |
| A slice of 0.1 ms (`sched_setattr`) | 1.3 | 0.95 |
| Always polling for 200 µs | 2.4 | 1.0 |
| The same, with `sched_yield` | 2.9 | |
| Pinned, with no CPU reserved | 6.8 | 1.25 |
| Pinned, with other threads excluded | | 0.87 |

Pinning by default was the first idea, and is the worst on a shared machine. The short slice and polling were kept. Polling
is conditional: two waits in three must be short, the thread's run delay under 3%, and a cgroup's CPU quota ample.

## Before and after

`bench/measure_shop.py --data-size 512MiB --duration 12`, three alternating runs of `bfaf5e6` and `a6c3a8a`, in ms.

| | Read p50 | Read p99 | Read p99.9 | Near adoptions over control |
| --- | --- | --- | --- | --- |
| Five followers with four CPUs each, before | 0.082, 0.094, 0.090 | 0.33, 0.61, 3.3 | 2.4, 1.7, 9.0 | 5.1, 3.7, 0.89 |
| After | 0.039, 0.039, 0.035 | 0.16, 0.16, 0.31 | 0.77, 0.31, 0.54 | 1.13, 1.12, 0.93 |
| `--unpinned`, before | 0.24, 0.18, 0.17 | 4.9, 1.6, 1.4 | 9.3, 4.0, 3.6 | 0.86, 1.29, 0.87 |
| After | 0.10, 0.099, 0.089 | 2.9, 1.2, 1.1 | 6.6, 3.1, 2.9 | 2.1, 2.1, 1.7 |

Polling takes 1.2 cores per follower. After the change, none of 39 followers had a locked step over 9 µs, and before it one
did (52 µs); the step itself did not change.

A second series (`a24c3e0`, 256 MiB, 10 s, `--unpinned`) separated the parts:

| | Read p99 | Send delay p99 |
| --- | --- | --- |
| The short slice alone | 3.1, 0.91, 1.15 | 2.4, 0.34, 0.39 |
| With polling | 1.66, 1.20, 1.10 | 1.41, 1.00, 0.93 |
| With `sched_yield` between polls (kept) | 2.13, 0.78, 1.01 | 1.81, 0.57, 0.82 |
| The same, tolerating 1% of run delay | 1.82, 0.98, 1.06 | 1.50, 0.75, 0.86 |

The last variant had a p99 of 0.12, 0.14 and 0.11 ms with four CPUs per follower.

**On a crowded machine polling halves the median and does not improve the p99.** The readers keep their CPUs, so their run delay
stays low and they keep polling, while the other threads crowd on the rest. With three followers and all else on 15 CPUs,
the p99 rose from 1.2-1.3 to 1.8-2.1 ms; that was before the yield, and was not repeated. Stopping when the usable CPUs have
little idle time was not tried.

## Work that cannot be divided

A reader that loses one preemption waits until the other thread sleeps, or for the next tick. A password hash has no point at
which to pause, so a timer signal makes its thread yield every 0.3 ms. Three alternating runs of 4 s on a busy machine, with
TLS handshakes and hashes confined to the readers' two CPUs:

| | Read p50, ms | Read p99, ms | Connections/s |
| --- | --- | --- | --- |
| Before | 0.21, 0.33, 0.54 | 7.5, 7.0, 8.4 | 57, 56, 69 |
| Short slice and polling | 0.57, 0.27, 0.37 | 7.6, 7.8, 5.7 | 79, 53, 56 |
| And the timer | 0.19, 0.14, 0.13 | 5.4, 0.83, 2.8 | 34, 51, 47 |

**Rejected: the same timer for adoption, checkpoints and reclamation**, to divide the plan (3 ms) and the freeing of replaced
handles (1 to 2 ms). With four CPUs per follower the p99 was 0.17, 0.18 and 0.12 ms and the p99.9 0.36, 0.33 and 0.18, but
`--unpinned` was worse in all three runs (3.1, 1.6, 1.2), and two locked steps took 25 and 38 µs.

## Throughput

No change was made for it. At pipeline 16 on one core, the reader thread spends 45% of the CPU in the kernel, 13 points of
them apparently in waking clients, and 16% in tree descents. No other function has over 4%.

## Polling on a busy host

On a host that withheld the vCPUs for long, three `--unpinned` runs had a p99 of 8.4, 81 and 30 ms, against 2.4, 9.8 and 3.1 for
530409f. Polling was the suspect, since it keeps more vCPUs busy. Alternating runs on another such host, with 512 MiB for 10 to
12 s, did not confirm that, so it stays on. They do not rule it out on a host that limits a guest's CPU time.

| Read p99, ms | Without | With polling |
| --- | --- | --- |
| `--unpinned`, `--busy-poll 0` | 28, 9.0, 7.0 | 11, 5.1, 4.5 |
| `--unpinned`, 530409f | 7.2, 5.4, 3.8, 2.7 | 4.8, 4.2, 4.9, 3.9 |
| Five followers with four CPUs each, `--busy-poll 0` | 0.46, 0.43, 0.44 | 0.15, 0.16, 0.16 |
| The same, within 25 ms of an adoption | 1.7, 0.41, 0.56 | 0.15, 0.16, 0.15 |

In the unpinned runs, the p99 of the generator's own send delay was two thirds or more of the read p99.
