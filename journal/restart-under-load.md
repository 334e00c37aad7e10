# Restarts under full load

**Problem.** A follower that was killed at 40,000 reads/s and restarted with its disk was slow for 3 to over 15 s, and refused up to 150,000
reads. The target is no failed read, and a p99 under 5 ms from 2 s after the start.

Sampling `INFO` and each thread's CPU time every 0.2 s showed three causes, with 12 GiB of JSON rows behind 1 GiB:

1. The node served after 0.35 s, but answered almost nothing until 0.8 s. The packs written while it was down hold the roots of all busy
   tables, so 2,300 reads waited for the store, and blocked the reads behind them.
2. An empty memory needs 2.3 device reads per read even after 2 s, so its capacity was about the load.
3. Sessions prefetched far ahead and executed their reads twice; see [admission](admission.md) and [the CPU time of a miss](miss-cpu.md).

| Option | Result |
| --- | --- |
| Keep the stream's segments until the catalog is loaded, and fetch the last packs outside the backfill budget | Kept. The node is ready after 0.24 s on the large machine. It took 0.34 to 0.63 s before, but on a small one; the two changes were not timed separately. |
| No prewarming under load | No difference: the second second's p99 was 596 to 885 ms without it, and 579 to 847 with it |
| No polling before the node serves | A wrong guess, not built: a polling thread already yields |
| A saved list of page references | Not built. Each page would still cost a device read, about 20 µs of CPU time. |
| A memory cache in shared memory | Not built. A crash can leave it inconsistent, and it does not survive a reboot. |
| Saving rows | Not built. A row is valid only from one checkpoint on, so it would need the log since the save. |
| A file of hot pages in the cache's own encoding, read while the node waits for the catalog | Kept |

## The file of hot pages

The saver follows the [sampled keys](hot-set-sampling.md) through the pages in memory. A walk over the cache would grow with the memory, and its
saturating counters rank poorly. Pages younger than 8 to 16 s are skipped, because the runs of busy tables would take all of the file.

p99 in ms of seconds 2 to 5 after the start, alternating on the large machine (a8eac68 plus a prototype, a file of 207 MiB). No read failed.

| With the file | Without |
| --- | --- |
| 810, 1.2, 1.4, 0.8 | 1,174, 1,367, 1,250, 1.0 |
| 847, 0.9, 0.7, 0.6 | 1,011, 914, 1.3, 0.9 |
| 579, 0.8, 0.7, 0.7 | 860, 1.1, 0.7, 0.7 |

We expected the file to halve the device reads. It took them from 2.3 to 1.6 per read at 2 s, because most misses are first reads of a long tail.
On a slow small machine, which could not carry 40,000 reads/s even when warm, neither variant caught up.

**The first version was capped at 256 MiB**, which is what loads before the node serves. At 1 TB behind 16 GiB that failed: a read still
missed about one interior page, the capacity was 28,000 reads/s, and up to 33,000 reads were refused within 5 s. The file now grows with the memory,
the saver also takes the cached children of sampled pages of level 2, and the node is not ready until it has loaded the file.

**Costs.** Disk space beyond `--disk-cache`: taking it from that budget would have truncated full caches at the upgrade. The encodings of the
memory cache now outlive a process, so they have a version, and a test fails when their bytes change. A purge must erase the file. The audit found
that a node restarted with options that disable the file kept it, so such a node now deletes it.

## Final runs

At b0ee198 on the large machine, p99 in ms from the second second on:

| | Seconds 2 to 8 | Refused |
| --- | --- | --- |
| 12 GiB | 587, then 0.6 to 0.9; 304, then 0.6 to 0.7; 0.6 to 0.9 throughout | 0 |
| 12 GiB, 20042d8 | 998 rising to 1,971; 659, 378, 5.4, then at most 3.3; 717, 738, 562, 225, then at most 4.5 | 0 |
| 1 TB | 1,468, 1,921, 2,332, failed, 1,376, 12, 1.6; 1,476, 1,846, 2,022, 2,131, failed, 1.5, 1.3 | 19,624; 15,647 |

At 1 TB the file had 330,000 and 511,000 pages, which loaded in 1.1 and 1.5 s. Version 8bbf9fc refused 150,000 reads there, and was slow for over 15 s.

A small machine (142eb1a, four runs) still had a p99 of at least 1.7 s in the fifth second, and refused 15,288 and 19,374 reads in two runs. Steal time was a quarter of
its busy time, and a null server with 1.55 device reads per read had a p99 of 6.2 ms at the same rate.

No simulation seed loads a hot page, although its nodes have the file. Unit tests, a process test and the promise audit cover loading.

## Loading the whole index

The file held only the interior pages that reads had happened to fetch, so at a terabyte most of the index still came back one miss at a time, before and after
a restart.

| Option | Result |
| --- | --- |
| Store the interior pages of a table together in packs | Not built. It changes every writer of trees, and scattered merges would undo it. |
| A second file with one compact index per table | Not built. It would need its own invalidation and erasure, which the pages in the file of hot pages have already. |
| **Walk the index of the sampled tables in the background, and append it to the file of hot pages** | Kept. Each page is read at random once in a disk's life, and sequentially after each restart. |

The walk takes the tables with the most reads per byte first, which is the best use of a bounded memory. It also ends the probation of restored pages, which a full
cache would otherwise evict before their first hit. The prewarmer now waits for the file, since it was fetching the same pages one by one.

Index misses per read with 32 GiB of padded rows behind 512 MiB, at 3,000 reads/s; one run each:

| | After 60 s of load | 2 s after a restart | 10 s after it |
| --- | --- | --- | --- |
| 0.4.0 | 0.031 | 0.031 | 0.028 |
| With the walk | 0.001 | 0.000 | 0.000 |

With 128 GiB behind 2 GiB and 40,000 reads/s on the idle machine, 102,591 pages loaded in 166 ms and no read failed once the node listened. The p99 of seconds 2 to 4 was
763, 468 and 1.1 ms, so the target is still missed by a second. The device was the limit. That node had run for only 30 s, and had saved no hot set. A terabyte was not measured again.
