# Busy followers fell behind

**Problem.** In a fleet, followers on machines that were over 75% busy fell [4 to 7 checkpoints behind](fleet-benchmark.md#with-holdings) without any fault.

## Where the time went

A temporary trace recorded the wall time, CPU time and run delay of each step. One follower with 4 CPUs, 12 GiB of JSON rows behind 1 GiB and 70,000 reads/s,
on a virtual machine with 8 cores; a usual adoption and a slow one, in ms:

| Step | Wall; CPU; waiting for a CPU | The same in a slow one |
| --- | --- | --- |
| Reading manifests | 36; 2; 2 | 44; 4; 14 |
| Rebuilding 3,800 tables | 374; 96; 129 | 707; 114; 460 |
| Waiting for the new packs | 0 | 33 |
| Interior pages and leaves of 35 merges | 78; 22; 53 | 65; 22; 39 |
| Waiting for 1,100 to 1,600 pages from the disk | 20 | 584 |
| Rows, the plan, obsolete pages | 93; 25; 24 | 92; 18; 38 |

Nothing blocks the thread. It needs 0.15 s of CPU time per checkpoint, and beside a saturated reader it gets a quarter of a CPU, so that takes 0.6 s. The
waits for the store, the packs and the disk come on top, one after the other. On a machine that is a third slower the sum exceeds the checkpoint interval. An
adoption of two checkpoints then does twice the work, so nothing made the node catch up before the warming timeout of 10 s. The wait for the disk had a limit of
250 ms, but the stalled thread enforced it, and interior pages had none.

## What warming is worth when a disk has the pages

Device reads per read and adoption's CPU time per read in [the model](memory-tiers.md#method), each change by itself. The CPU times vary by 0.3 µs.

| | Device reads | µs |
| --- | --- | --- |
| Before | 0.559 | 3.2 |
| No warming | 0.937 | 0.5 |
| Every page is read from the disk instead of being rebuilt | 0.547 | 4.0 |
| Every rebuilt page is compressed at once | 0.547 | 3.8 |
| No fetch of runs whose inputs were evicted | 0.573 | 2.6 |
| That, and only tables whose replaced pages were hit are rebuilt | 0.599 | 2.6 |
| No leaves of merges | 0.567 | 2.7 |
| Only their hot leaves | 0.556 | 2.9 |
| **Only their hot leaves, and only if they can be rebuilt (chosen)** | 0.551 | 2.6 |

I had expected that a node with a disk could do without warming. But every get probes the runs of its table, and a leaf takes several misses to be admitted,
so each run that is not warmed costs four device reads. Fetching the leaves of merges, on the other hand, did harm: one hit on a run's leaf made all the base
leaves that its rows are scattered over count as hot, and they displaced better entries.

## The bound

Pages that a disk holds are warmed until 750 ms after the adoption's start, and then left to the readers. One deadline covers rebuilding, interior pages
and fetches, however many checkpoints the adoption spans. What remains per checkpoint is an eighth of the work. Pages that only the store has are awaited as before.

| Rejected | Why |
| --- | --- |
| A higher priority | It doubles the thread's share, which moves the threshold and bounds nothing |
| No warming while behind | A node at the threshold would alternate between all and nothing |

## Results

"After" includes [the entry heap](entry-heap.md), the earlier admission of leaves, and in the first table a faster read path. Two busy loops per CPU, each in its own session, left a follower
0.46 of its 4 CPUs at 40,000 reads/s, with 4 GiB behind 512 MiB. That reproduced the fleet's symptoms. One run of 35 s each, on a busy machine:

| | Checkpoints behind, sampled each second | Mean first phase | Reads/s answered | Reads from the store |
| --- | --- | --- | --- | --- |
| 8bbf9fc | Up to 5, with "timeout while warming pages" | 1.24 s | 8,300 | 0.13% |
| After | 1, and 2 for four seconds | 0.87 s | 12,900 | None |

With one busy loop per CPU, 60,000 reads/s and 12 GiB, on a virtual machine, three alternating runs of 45 s:

| | Most checkpoints behind | Longest first phase, s | Background cores | Of adoption; the warm thread; the fetch thread |
| --- | --- | --- | --- | --- |
| 8bbf9fc | 2, 2, 2 | 1.64, 1.53, 1.53 | 0.38, 0.40, 0.44 | 0.11; 0.14; 0.10 |
| After | 1, 1, 1 | 0.68, 0.81, 0.80 | 0.23, 0.26, 0.25 | 0.08; 0.07; 0.05 |

The adoption thread's profile is now flat: compression is a sixth, and the rest is mostly CPU cache misses and context switches. Leaving rebuilt pages of under
4 KiB plain gained nothing in the model. The wait for new packs is not bounded by this deadline; `adoption_pack_wait_us_total` reports it.

## With a terabyte

On 2ae7095, 1 TB behind 16 GiB failed 1.2% of the reads in its second minute, with 3.9% steal time. It had 0.42 background cores against 0.19 at 12 GiB, and a first
phase of 0.73 against 0.54 s. Two things still differ from a small database, and neither is a walk over it:

- Free memory takes many minutes to fill, and a fresh page costs these virtual machines a fault in the host. With 195 GiB behind 3.1 GiB, the background fell from
  0.26 to 0.17 cores when the cache became full.
- In a large table, each scattered write of a merge rewrites an interior page of its own. That is bounded by the write rate. Pacing stretches the work, so it
  shows in the first phase's duration more than in CPU time.
