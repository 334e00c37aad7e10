# Reader stalls around adoptions

**Problem.** Runs of 15 s showed nothing, but five minutes of the full workload on 23da2e1 had a read p99 of 3.7 ms, a
p99.9 of 65 ms, and a p99 of 37 ms within 25 ms of an adoption. No read missed the cache. From about second 30 on, most
seconds had a stall of 50 to 130 ms.

## The long stalls were the machine's

**First guess: a priority inversion.** `INFO` runs on a reader thread and took the page cache's mutex, which the
low-priority adoption thread holds after each commit. The byte count became an atomic (f151f0a). The next run of five
minutes had a p99 of 1.3 ms and a p99.9 of 23 ms, so the guess looked half right, and the next suspects were other mutexes
and the allocator. Three alternating runs of 55 s on another virtual machine showed no stalls before or after the change.

**A trace refuted all of that.** `perf record` on the readers' CPUs, with `sched_switch`, the futex system calls, page
faults and a 500 Hz clock, over 25 s and 40 s:

| Looked for | Found |
| --- | --- |
| A reader in a futex wait of over 1 ms | None |
| A reader switched out in uninterruptible sleep | None |
| Another thread on a reader's CPU | `kdamond`, the kernel's memory access monitor, for 12 to 90 ms every 0.55 s. That kernel does not preempt kernel threads |
| Gaps in the clock samples, so the virtual CPU did not run | 12 to 52 ms on one CPU, every 1.03 to 1.09 s |

Checkpoints come every 1.000 s, so neither period is theirs. The monitor's passes lengthened during a run, which is why
short runs missed them, and they stay on one CPU for a while, which is why one or two followers had most of the stalls.

**Why they seemed to belong to adoptions.** The generator counts a read as near an adoption if it *overlaps* the 50 ms
window. A read that stalls for 90 ms for any reason is 2.8 times as likely to do so as a fast one. The generator now also
reports an equal window 300 ms after each adoption, and that is the figure to compare with.

## The short ones were ours

With that control, and without pinning, there was a real effect. Eight followers and the generator keep about 25 of 32
CPUs busy, and the p99 near adoptions was 3.4, 2.5 and 2.9 ms against 1.4, 1.1 and 1.1 ms in the control window. Each
follower spends about 55 ms of CPU time on an adoption, and all eight did so at once.

**Scheduler settings** were switched on a running cluster every 4 s. Each figure is one run's median of nine per-second
p99s, in ms, on Linux 6.18:

| Threads | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Adoption and checkpoints at nice 10 with `SCHED_BATCH` (unchanged) | 1.88 | 1.64 | 1.65 |
| Readers with a 0.1 ms slice (`sched_setattr`) | 1.70 | 1.72 | 1.61 |
| Background threads with a 20 ms slice | 1.86 | 1.79 | 1.63 |
| Both | 1.97 | 1.83 | 1.52 |
| Both, and background threads with `SCHED_IDLE` | 2.36 | 2.43 | 2.28 |
| Both, and readers at nice -10 | 1.25 | 1.13 | 1.11 |

Slices gained nothing, and `SCHED_IDLE`, the expected winner, was worst. A negative nice value helps, but needs a
privilege and takes the time from other programs, so only the systemd units set it.

**Pacing** needs no help from the scheduler: the background work runs in slices of 0.2 ms with pauses of 1 ms, spread over
35% of the time since the previous run, and never pauses when it is behind that schedule or skipping checkpoints. Its
price is that a checkpoint is published, and then adopted, up to 0.35 s later each, which holds about one more memtable.

Three alternating runs of `bench/measure_shop.py --unpinned --duration 20`, before and after pacing alone, in ms. The host
was noisy: the null server's p99 ranged from 0.46 to 21 ms, and the last column is the time for which it withheld CPUs.

| | Read p99 | Near adoptions | Control window | Ratio | CPU wait, s |
| --- | --- | --- | --- | --- | --- |
| Before | 12.9, 2.8, 2.5 | 24.9, 7.9, 3.4 | 7.3, 1.6, 3.6 | 3.4, 4.8, 0.95 | 108, 22, 30 |
| After | 3.1, 1.4, 3.1 | 4.3, 1.5, 3.6 | 2.8, 1.2, 2.2 | 1.5, 1.2, 1.6 | 41, 9, 18 |

With the three earlier runs (ratios 2.4, 2.2 and 2.6), pacing about halves the excess near adoptions. A gain in the overall
p99 is not shown.

**Two more changes** were tried together, on followers with four CPUs each that ran side by side under one workload (four
runs of 30 s, the CPUs swapped between runs). One paced the building of the plan, the last 3 ms before the commit. The other
keeps all other threads off the CPUs of `--reader-cpus`, so it affects only pinned followers.

| Read p99 (near adoptions), ms | Before | After |
| --- | --- | --- |
| Pinned | 0.41, 0.35, 0.47, 0.88 (0.38, 1.16, 0.40, 0.81) | 0.27, 0.18, 0.35, 1.10 (0.82, 0.19, 0.26, 1.11) |
| Not pinned, so pacing the plan alone | 0.56, 0.38, 0.59, 1.01 (0.79, 0.49, 0.56, 1.19) | 0.47, 0.44, 0.89, 0.90 (0.56, 4.6, 1.37, 1.10) |

Pacing the plan gained nothing and was dropped. The exclusion lowered the p99 in three runs of four, and stayed. Freeing
the replaced handles and the memtable is still one unpaced step of about 2 ms after each commit.
