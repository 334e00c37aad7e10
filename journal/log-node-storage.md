# How a log node stores batches

**Problem.** A commit should cost one round trip plus one `fdatasync`. The file must be bounded, survive torn writes, create a generation within a
switch's pause, and not keep rows that a purge has erased.

## Options

| Layout | For | Against |
| --- | --- | --- |
| Files per generation | Deletion is an `unlink` | A create needs a directory sync and zeroed files. Appending to a file, or writing blocks that were only `fallocate`d, makes each sync commit the file system's journal. |
| One ring | Simple | An idle or orphaned generation blocks it, and it cycles through its whole size, so 4 GiB must be zeroed first |
| Chunks of one file, each with a header | Independent generations | A transaction of 64 MiB spans chunks, so a torn write leaves a hole before intact data. A damaged header hides a chunk. The active chunk keeps trimmed rows. |
| **Self-describing frames in zeroed extents of one file (chosen)** | One frame per sync, valid or not as a whole. Damage to one hides no other. | A start reads the whole file. Trimmed blocks are written a second time, with zeros. |

Only the last was built; the others were rejected by argument.

A create is an empty frame, and so is the record of the end after everything has been trimmed. A member reports the end of its last intact
frame, and returns nothing for a batch that it lacks before that. So "trimmed" and "damaged" are one case, and neither looks like "empty". A damaged last frame cannot be
told from a torn one. That is the model's old disk, which recovery allows for.

Zeroing on every trim makes erasure a consequence of ordinary work: a purge only has to wait for the reply to a trim. It also means that no scan meets a stale frame.

## Recovery as one question

The first plan was to collect a quorum of tails, and then read from the longest. That needs further rules for a member that fails in between, a hung disk, and a damaged
batch that no other member has. `TailRecovery` instead reads the next batch from whichever member delivers it first, and stops when that batch is provably uncommitted.
A member that cannot read it counts as "unknown".

## Identity

The model has three distinct members. In reality two addresses can lead to one process, and an operator can clone a disk to replace a lost one. Each member therefore
knows the generation under an id that includes the hash of its address in the root. Any other process or disk answers "unknown".

## First measurement

`quorum_commit --seconds 30 --rates 10000 --max-uncommitted-batches N` runs three log nodes and an open-loop writer of 550-byte rows in one process, without
a primary or a client. Three alternating runs on an idle 32-core AMD EPYC virtual machine, with all files on one ext4 device and under 0.1 s of steal time per run:

| | Median, µs | p99, µs | Batches/s |
| --- | --- | --- | --- |
| One write with `fdatasync` (six runs) | 105 to 173 | 222 to 283 | |
| The same, three at a time | 199 to 284 | 370 to 466 | |
| A probe's round trip to two members | 100 to 127 | 167 to 227 | |
| Commit, one batch in flight | 596, 649, 736 | 1,262, 1,344, 1,999 | 2,000 to 2,500 |
| Commit, two batches in flight | 758, 827, 804 | 1,959, 1,777, 1,823 | 3,000 to 3,300 |

The median is 2.2 to 2.7 times one round trip plus one sync, and the goal is 1.5. The guess that a second batch in flight would help was wrong: a member
syncs one frame at a time, so the second batch only queues, and closes before later rows could join it. It also took a third more CPU time.

A cycle of about 0.43 ms gives a median of one and a half cycles, because a row first waits for the batch before it. Sharing the device and the handover to the sync
thread account for the rest of the gap.

## Shortening the commit

The same benchmark and kind of machine, with each idea behind a variable in a throwaway build. Three rounds of all variants, 1.5 s at each rate. Medians in µs:

| Variant | Batches in flight | 1,000 rows/s | 10,000 rows/s |
| --- | --- | --- | --- |
| As above | 1 | 545, 555, 569 | 659, 653, 637 |
| `RWF_DSYNC` instead of `fdatasync` | 1 | 521, 559, 562 | 681, 672, 660 |
| **The network thread polls (chosen)** | 1 | 503, 441, 497 | 591, 519, 539 |
| The sync thread polls too | 1 | 450, 437, 482 | 544, 532, 623 |
| The network thread submits the write with `io_submit` and `RWF_DSYNC` | 1 | 520, 521, 576 | 592, 620, 704 |
| The same, and it polls | 1 | 422, 456, 474 | 440, 512, 575 |
| The network thread blocks in the write and the sync | 1 | 518, 580, 598 | 585, 680, 641 |
| Two overlapping syncs, on threads | 2 | 491, 547, 529 | 606, 654, 651 |
| Four, on threads | 8 | 531, 606, 524 | 780, 794, 753 |
| Four, with `io_submit` | 8 | 512, 530, 557 | 565, 573, 588 |
| The same, and the network thread polls | 8 | 448, 426, 447 | 492, 467, 525 |

One write with `fdatasync` took 98 to 191 µs, three at a time 185 to 321, and a round trip 81 to 125, or 25 to 85 with polling.

Polling is the only single change that clearly gains: 17% at 10,000 rows/s, and half of a probe's round trip. It costs a CPU while a log node is busy and that CPU is
otherwise idle. The guess that the handover to the sync thread mattered was wrong: removing it altogether gained nothing measurable. The device has no
forced unit access, so `RWF_DSYNC` is the same write and flush.

Everything together gains another 9%. It was not built [at first](commit-latency.md), because `io_submit` can block on a hung device, which would delay seals and probes, and because a
power loss between overlapping syncs leaves a hole before an intact frame, for which recovery would need a new rule.

The goal is still missed here: 539 µs is 2.3 times the idle device's sync plus a round trip without polling (about 135 + 95). It is 1.6 times with the sync of a device that three log nodes
share (about 240 + 95), as they do in this benchmark but not in production. Three separate devices were not available. The p99 did not improve in any variant.

## Mistakes

- The writer first took its batches and then waited for space. On a full disk it could then never write the empty frame that lets the last frame be erased. Found while writing
  `TrimOfTheLastFrameMakesRoomForAWaitingOne`.
- A channel checked its user's right only when it sent, so a revoked user's next request would still have deleted a generation. It now checks on receipt too.
- The two disk threads first shared a descriptor. Linux reports a failed write-back once per open file, so the erasing thread could have consumed the error of a frame.
