# Fault runs on separate machines

**Problem.** The fault suite and the simulation share one kernel, one clock and one page cache, so they cannot show what
a real power loss, a real partition or a replaced machine does. The method is
[at the end](#method-and-results-of-run-3).

Hardware: AMD EPYC virtual machines with 4 GiB per core; 8 cores each for the store and the generator, 6 for each of
four nodes. Their network is a userspace tunnel with one thread per machine and a round trip of at least 2 ms.

## Sizing, and two wrong guesses

- Three followers at 40,000 reads/s each failed 47% of the reads with no fault: the generator's machine got 64,000
  answers a second. At 40,000 in total its tunnel thread is 88% busy. A single follower would leave nothing to fail
  over to, so the runs use three at 13,334 reads/s each, with the full write rate.
- The volume that drops unsynced writes has 8 GiB, and I sized it for 2 GiB of data. The workload's appends add about
  5 GB in 30 minutes. I guessed that 5% appends would fit in run 2, and they did not, because of the bug below.

## Run 1: 9cd2c6e, 30 minutes of faults, passed

About 80 faults, the first and last ten minutes drawn at random and the middle ten combined by design; 30 terms.
`fstore check` found no violation in 63.6 million answers, with 17.1 million acknowledged and 1.56 million indeterminate
writes. No process exited by itself. After the last fault, a power loss of all four nodes, they reached the same
position unaided. The slowest recovery of a node took 9.5 s.

- **One intervention.** At minute 10 the store's volume was 91% full, so I killed the store and moved its directory to
  a larger disk, which took 45 s. That disk keeps unsynced writes, so only the first four of the store's power losses
  tested its syncs.
- **Memory.** With `--memory-cache 4GiB` a node reached 6.8 GiB, because the limit covered only cached pages. In run 2,
  with the limit applied to the whole process, the maximum was 4.2 GiB.
- **All nodes cold at once** is slow here. With 7 GB of rows and no disk cache, reads timed out for about 45 s, and the
  store's listen queue overflowed 80,812 times over the whole run.

## Run 2: 778cfe5 with disk caches, 20 minutes of faults, filled the store's disk

Ten minutes of random faults, then run 1's combined ones; 24 terms. No violation in 46.7 million answers, with
10.9 million acknowledged and 2.82 million indeterminate writes. No process exited by itself, the nodes converged, and
the slowest recovery took 13.5 s. After power losses, pages in the disk caches failed their checksums and were fetched
from the store, as designed.

**It failed on space.** Stored bytes climbed to 7.2 GiB in ten minutes, for about 2.3 GiB of rows. In minute 13 the
volume was full, and writes stopped for 242 s, until I moved the store to a larger disk.

- **Cause.** A batch of at most 128 MiB of sparse packs was read after one checkpoint. Checkpoints took 1.7 s and ran
  without a pause, so the batch missed the next one. The primary read 36 MB/s while it wrote 50 MB/s.
- **Fix, d8fa6fa.** The next batch is read during a checkpoint, and is as large as the last checkpoint. I restarted the
  nodes on it in minute 14. That did not help while the disk was full. Once there was space, stored bytes fell from
  9,312 to 4,745 MiB in two minutes under load and faults, and stayed between 4,500 and 5,200 MiB.
- The full store stayed full, because garbage is released only by a checkpoint, which needs space. Every takeover
  meanwhile added packs that were never published. See [garbage collection](garbage-collection.md#a-full-store).

## Run 3: b0a9486, eight followers at 40,000 reads/s, filled the store's disk again

Each follower had its own generator machine, which lifted the limit above; nodes had 4 cores. Twenty minutes of random
faults, then nine of chosen ones; 24 terms. No violation, and no process exited by itself.

- **Filling the disk for 15 s,** nine times, was survived: the primaries refused writes and resumed by themselves.
- **The last fault, a power loss of everything, was not.** Pages in the disk caches failed their checksums, nine nodes
  missed at once, and the store served 2.8 million GETs in five minutes. Prewarming timed out with 250 to 730 MiB. Reads
  failed for 190 s. Checkpoints took up to 51 s, each from a full overlay, and garbage outran its rewriting, which is
  limited per checkpoint. Then a checkpoint did not fit beside that garbage, and refusing writes could not help: I had
  assumed that the waiting checkpoint is of the usual size.
- **The fix** is the option that I had rejected as needing a new term. On the same store, with no load, the checkpoint was
  abandoned after 35 s, about 40 small ones freed 3.6 GB, and the log was checkpointed after two minutes. The run was not repeated.
- **`fstore check --reads` is slow after faults.** It keeps every version, and 1.9 million indeterminate writes make the hot
  rows expensive: each follower's history took 24 to 36 minutes. Merging the histories by position would let it prune.

## Killing the primary, ab42d77

| Run | Write outage, s | Read p99 in the three seconds from the kill, ms | Whole run | Null server |
| --- | --- | --- | --- | --- |
| 1 | 2.26 | 22.7, 14.0, 14.1 | 27.5 | 14.7 |
| 2 | 2.07 | 14.4, 20.4, 31.3 | 39.6 | 11.2 |
| 3 | 2.26 | 18.1, 22.0, 17.2 | 42.2 | 19.7 |

The tunnel hides a 1 ms target, so I repeated it on one 8-core machine over loopback (778cfe5, two followers at
20,000 reads/s). That did not help: the null server's p99 was 5.3, 6.8 and 6.8 ms, against 5.0, 6.0 and 8.0 ms for
the followers. The outages were 2.25, 2.16 and 2.37 s. No read failed in any of the six runs.

## Store paused for 60 s, ab42d77

Writes stopped for 60.6 s. A fifth of the reads, those with `MAXSTALE 1000`, got `STALE` from the second second on, and
the rest were answered. Resident memory peaked at 3,623 MiB on the primary, from 3,169 MiB ten seconds before, and grew
by at most 256 MiB on the followers; it was flat from 13 s into the outage until its end. No read failed from one second
after the store resumed until 35 s later.

- **Plain reads took about 960 ms.** Replies on a connection are ordered, and each `MAXSTALE` read waits its default
  `WAIT` of 1 s before it is refused.
- **Unexplained:** 30 s after the recovery, reads on all three followers and the writes slowed down together for 5 s, and
  14,547 reads timed out. The followers kept adopting, with a staleness under 200 ms, so I suspect the generator's
  nearly saturated tunnel, but did not prove it.

## Open observations

- After a partition of 14 s healed, one follower refused fresh reads for at least 8 s more, and then restarted from the
  newest checkpoint. Its adoption was waiting for a page fetch to time out.

## Method and results of run 3

These runs used [builds before version 0.1.0](measured-commits.md), on
AMD EPYC virtual machines with 3 to 8 cores and 4 GiB per core, with latency profile `s3`. A userspace tunnel connected the
machines, which limits the load and dominates the read latency. The journal has the effects of a
[killed primary](performance-0.2.0.md#kills-at-peak) and a [store outage](performance-0.2.0.md#store-outage).

The page store, nine nodes and nine [generators](../docs/benchmarking.md#generators-on-several-machines) each have a machine. Three
of the nodes can be the primary, and a loop restarts any process that exits. The workload is the
[default](../docs/benchmarking.md#workload), with eight followers at 40,000 reads/s, except that 5% of the writes are appends.
Nodes run with `--retention 10s --snapshot-timeout 5s --disk-cache 6GiB`, and the store has 8 GiB.

```sh
fstore bench --primary a:7401 --followers b:7401,c:7401 --read-rate 2000 --sessions 25 --append-percent 5 \
  --duration 36m --history writes.history &
fstore bench --null-target --followers b:7401 --read-rate 38000 --sessions 225 --duration 34m --history b.history  # each
fstore check writes.history --retention 2h --reads b.history
```

A fault starts about every 25 s for 29 minutes, and clocks are up to 20 minutes off and jump.

| Fault | Targets |
| --- | --- |
| Power loss, or SIGKILL | One node, the primary, all nodes, the store, all at once |
| Pause of 5 to 25 s | A follower, the primary, all nodes, the store |
| Partition of 8 to 15 s, also one-way | Between nodes, nodes and the store, nodes and clients |
| Machine destroyed and replaced | One node |
| Disk filled for 15 s | The store |

| Measure | One run |
| --- | --- |
| Terms | 24 |
| Answers checked | 568 million |
| Writes acknowledged; indeterminate | 16.0 million; 1.89 million |
| Violations, lost writes, crashes | 0 |
| Slowest recovery of a node | 16.1 s |
| Failed reads; failed writes | 16%; 27% |

**Restarting all nodes under full load is [slow](performance-0.2.0.md#many-cold-followers).** After the last fault, a power loss
of every node and the store, all nodes converged automatically. But checkpoints fell behind meanwhile, and the store filled up.
That build stayed full. The current [recovery](../docs/operations.md#when-the-store-is-full), started on the same store, went from
8.3 to 4.7 GB and accepted writes after two minutes.
