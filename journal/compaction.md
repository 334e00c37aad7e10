# Compaction beside the checkpoints

**Problem.** On tables of 250 MB, a primary accepted 10,000 to 12,000 scattered rows/s and refused the rest. Runs merged at 256 KiB whatever the size of the base, so each row rewrote a
leaf of 8 KiB. The steps of those merges had 64 MiB per checkpoint, and 64 MiB / 8 KiB is 8,000 rows. With 32 JSON tables of 128 MiB and 25,000 rows/s offered, the old primary accepted
10,200 to 11,600 and wrote 8 bytes per log byte, while its checkpoint thread used 35% of a CPU. The limit was the budget and the policy, not the hardware.

## Where a compaction's pages go

| Option | Why, or why not |
| --- | --- |
| Compactions write their own packs, and a later checkpoint names them | The plan, and rejected after reading the collectors. Each of them, also those of 0.4.0 and of a full store, treats a pack below the newest live id as garbage unless the catalog has it. The history and purges rely on the same order. |
| A checkpoint runs flushes and merge steps on several threads | The simplest. But a checkpoint then lasts as long as its merges, and the threads are idle between checkpoints. |
| **Steps build compressed leaves in memory, and a checkpoint appends them to its packs** | Chosen. Nothing in the store is in flight, so no collector, tool or stored format needs to know of compactions. |

An interior page holds the pack and offset of each child, so a staged one has provisional references, and the checkpoint completes it. Flushes use the same class. The costs: a checkpoint uploads up to
256 MiB of steps, and a compaction makes at most one step per checkpoint, of up to 128 MiB. By calculation that limits a single large table to about 30,000 scattered rows/s.

A staged step refers to the untouched pages of its target, which relocation may move. Discarding such steps would starve a table that is relocated in every checkpoint. So a checkpoint that relocates
a table waits for a step that a thread is building at that moment, and installs it first. It never waits for reads.

## Large runs

Runs are merged with each other as they are merged into the base: the newer ones are applied to the next older one in steps, and hide the copied rows until the last step. This needed no stored progress.
It did need filters in the parents of leaves, since a filter in the root would be rewritten by each step, and would be a page of 7 MB in a table of 8 GB. The page format already allowed that. Appended
rows touch only the last parent of the target, so such merges are cheap.

A follower repeats flushes, which absorb at most 1 MiB. Of a step, a follower with a disk and no spare memory rebuilds only the leaves that readers have hit.

## Eager or lazy

A fixed lazy threshold would give every large table more runs, also at write rates at which the old policy kept up. So the old threshold stays, but a merge that is not urgent starts only while
all compactions read less than the old 64 MiB a second. Light writes are merged as before, and runs grow only under loads that used to be refused. The same rule merges them afterwards.
The eager policy on the new threads is what stored format 4 uses, so `--create-format 4` compares the two.

The price is that writes never cost less than that rate while merges are overdue. With rows of 30 bytes, 50,000 rows/s are only 2.5 MB/s of log, and the store got 24 to 28 bytes per log byte.

## Measurements

All are single runs on 32 virtual CPUs (AMD EPYC), with profile `s3`, the default history and no log nodes. The primary had 8 CPUs, 4 GiB and no disk, so it read the inputs of merges from the follower's disk.
The follower had 4 CPUs and 4 GiB. The data is 64 JSON tables of 256 MiB. Every answer was checked.

In the first run, a second cluster loaded the other half of the machine. The follower served 40,000 reads/s.

| Seconds of 50,000 scattered rows/s | 40 to 60 | 100 to 120 | 160 to 180 | 220 to 240 | 100 to 120 s later |
| --- | --- | --- | --- | --- | --- |
| Rows/s | 50,088 | 49,831 | 50,057 | 49,927 | 0 |
| Checkpoints/s | 1.0 | 1.0 | 1.0 | 1.0 | 0.6 |
| Store bytes per log byte | 3.3 | 4.0 | 4.1 | 5.0 | |
| Follower's SSD bytes per log byte | 2.3 | 2.9 | 3.1 | 3.7 | |
| Unmerged MiB; backlog | 1,224; 0 | 1,780; 0 | 2,000; 9 | 2,102; 0 | 789; 0 |
| Most runs in a table | 7 | 9 | 10 | 9 | 6 |
| Device reads per read, with those of merges | 0.39 | 0.37 | 0.35 | 0.34 | 0.20 |

No write or read failed. **The read p99 was 3.95 ms during the writes, which misses the target of 2 ms**, and 0.71 ms afterwards. Compactions used 0.4 to 0.7 CPUs, flushes 0.14, the checkpoint thread up to 0.22,
and the control thread 0.5. Offered the same rate, the eager policy accepted 30,700 rows/s in its second half minute, at 9.8 bytes per log byte, and failed 29% of the writes of that minute.

The other runs had the machine to themselves, and lasted 60 s. Before the writes, the read p99 was 0.75 ms, at 0.39 device reads per read and still falling.

| 25,000 scattered rows/s, 40,000 reads/s | Eager (format 4) | Lazy (format 5) |
| --- | --- | --- |
| Read p99, ms | **1.35** | **3.02**, in a run whose CPUs waited 21 s for the host, against 0.7 s |
| Device reads per read, last 20 s | 0.54 | 0.29 |
| Bytes per log byte: store; follower's SSD | 8.0; 6.9 | 3.6; 2.5 |
| Backlog after 20, 40 and 60 s, MiB | 66, 79, 137 | 0 |

**On reader p99 alone, eager merging won this comparison**, in one pair of runs with unequal noise. It cannot carry 50,000 rows/s, and its backlog was still growing at 25,000, so the lazy policy stays for such loads. If the difference
is confirmed, `get_eager_merge_bytes()` is the rate to raise: it moves the point at which the policy changes. Its cause is not known. Scans that need pages of several runs are the first suspect, and nothing tells the primary yet which ranges are scanned.

| Further loads | Result |
| --- | --- |
| 50,000 rows/s on 8 GiB, a fifth as `ROW.CAS` on cold rows, 40 s | All accepted; write median 117 ms and p99 235 ms; control thread at 0.72 CPUs |
| 50,000 rows/s of 30 bytes on 4 GiB, 60 s | All accepted |
| 150,000 rows/s of the shop mix on 16,000 tables, 60 s | **79,000 to 86,000 were written**, with a checkpoint each second and no backlog. The control thread used 0.64 CPUs. The generator sends all writes from one thread and did not finish in time, so it may be the limit. |
| 20,000 incompressible rows/s on 1 GiB, a primary of 512 MiB on a busy machine | The backlog levelled off at 150 MiB, with 13,000 rows/s accepted |

Not measured: 15 minutes, tables of 8 GB, Kvrocks, and the SSD workload's capacity.

**Roofline.** 50,000 rows are about 28 MB/s. A row is written about ten times before compression, and LZ4 at about 0.6 GB/s needs half a CPU for that, so merges are within a factor of two of their limit,
and four threads could carry several times this rate. The control thread comes first: it validates, logs and applies each write in 7 to 10 µs, mostly in CPU cache misses, with no function above 14%.

## Eager against lazy, again

`bench/run.py reads-during-writes --data-mib 7630 --merchants 4 --memory-mib 2048 --seconds 60`, with three log nodes: 50,000 scattered rows/s on 32 JSON tables of 250 MB, and 40,000 reads/s. One run each.
The eager policy is now `--eager-merges` in format 5, which starts every overdue merge at once, and lets runs grow only if the compactions cannot keep up.

| | Lazy | Eager |
| --- | --- | --- |
| Read p99 in ms: before; during; after the writes | 0.46; **0.83**; 0.33 | 0.46; 2.15; 0.86 |
| The same in the first 40 s of the writes, by 10 s | 0.71 to 0.81 | 0.97 to 1.33 |
| Device reads per read, with those of merges: before; last 20 s; after | 0.42; 0.35; 0.29 | 0.43; 0.48; 0.55 |
| Follower's SSD writes, MiB/s | 61 | 112 |
| Bytes per log byte in the last 20 s: store; follower's SSD | 4.0; 3.1 | 5.3; 4.1 |
| Time that the CPUs waited for the host, s | 0.75 | 36 |

Both accepted every write. **Lazy merging stays the default.** This time the eager run had the noise, so its p99 is overstated. But the counts do not depend on that: eager merging reads the device more often, not less,
because the primary fetches the inputs of merges from the follower's disk. The earlier p99 of 3 to 4 ms with lazy merging did not recur with a quiet host.

Followers therefore still do not report which ranges they scan. With a quarter of the data in memory, such merges could save at most the difference between 0.35 and 0.29 reads. With a twelfth, and 16,000 small tables, scattered writes
raised the device reads per read from 0.44 to 0.8, so the question is open there. The first phase was still warming the cache, which makes the last one the better baseline.

## Conditions on cold rows

A connection's writes keep their order, so one that waits for a page delays the later ones of that connection, and no others. Their conditions were prefetched, but only by one level of the tree, and a full cache did not
keep the page. A prefetch now continues until it has the result, and remembers that instead of the pages, so it holds no memory while it waits.

That still collapsed under a backlog. A prefetch that found its memory taken gave up for good, so the rest of the backlog read its rows one by one, and kept growing. A write that has to read its own row now starts
those of the next 64 again. In a test with 600 pipelined conditions, a store that takes 20 ms and little memory, they need under 1 s; before, the last ones timed out after 9.5 s.

`bench/run.py cas-write-rate --data-mib 4096 --merchants 4 --memory-mib 1024 --seconds 18`, on a machine with a load of 75 to 100, where any pause starts such a backlog. One run each:

| Offered rows/s | Without the restart: accepted; median of each 3 s | With it |
| --- | --- | --- |
| 40,000 | 27,000 to 52,000; 121 to 944 ms | 40,000; 0.9 to 3.1 ms |
| 50,000 | 37,000 to 51,000; rising from 0.9 to 2.7 s | 50,000; 7 to 69 ms |

## Wrong guesses

- I first let the flush threads yield every 0.3 ms, like the compaction threads. Beside a reader that never sleeps, that leaves a thread about 7% of a CPU, and checkpoints need the quarter that they had.
- I expected to need a new rule for the collectors. Keeping steps in memory removed that work entirely, and 800 seeds of the simulation passed on the first attempt.
