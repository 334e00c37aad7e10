# A disk cache of whole packs

It replaces the cache of [disk-cache.md](disk-cache.md).

**Problem.** With 12 GiB of rows behind 1 GiB of memory and the whole database in its disk cache, 0.1.0 had a read p99 of
59 ms to over 5 s on 3.3 to 3.7 cores, and failed up to 21% of its reads. Each read crossed two threads, went through the
kernel's page cache, and a backlog spilled to the store. Its index had an entry per page: over 10 GB for 4 TB.

## The limit

A server that only answers RESP and reads 8 KiB for 70% of its lookups (`fstore bench null-server --file`) takes 15 to 17 µs
of CPU per get when saturated, and 30 µs at 40,000/s, where nearly every event is a wakeup. `fio` alone takes 18 µs per
read here, because each submission is an exit from the virtual machine. So the number of device reads decides both the CPU
and the tail, and user space can add only a few microseconds to each.

## Decisions

Only the chosen option of each row was built, unless it has numbers.

| Question | Options | Choice |
| --- | --- | --- |
| Unit | Pages; 1 MiB chunks; packs | Packs. A reference has the pack and offset, so an entry is 64 bytes per 8 MiB. Chunks would make the index eight times larger, and have no more locality than packs. |
| Files | One per pack; one for all | One. 675,000 files exceed the descriptor limit, and `open` can block a reader. |
| Allocation | Fixed slots; contiguous best fit; a few extents | Up to six extents of 16 KiB blocks. Each checkpoint ends with two partial packs, which would waste slots or fragment contiguous space. |
| Preallocation | All at the start; prewriting; growth in steps | `fallocate` in steps of an eighth. Prewriting 6 TB takes hours, and most nodes never fill their limit. During a step `RWF_NOWAIT` sends reads to threads. |
| Crash safety | `fsync`; sequence numbers; none | None. Overlapping records are both dropped, and a stale one fails the page checksum. |
| New packs on a full disk | Always admit; admit by reads | By reads. Always admitting downloads 45 to 80 MB/s into a disk that cannot keep it. |
| Overload | Spill after an estimated wait; wait | Wait, for up to 1 s. The store path costs 120 µs of CPU per page, so spilling feeds the backlog. |
| A slow device | Timeouts by the clock; counted checks | Two checks of 100 ms. By the clock, a paused process or a starved background thread would suspend a healthy disk. |
| Short-lived packs | Write after some seconds; write all | All. Adoption would otherwise need the store for the newest and hottest pages. |
| Rebuilding merges from the disk | Read the inputs; only from memory | Only from memory. The output is on the disk anyway, and reading it is less work than reading its inputs. |

[disk-io.md](disk-io.md) compares AIO with `io_uring` and threads, and [row-cache.md](row-cache.md) has the memory side.

### Write size

`fio` with four readers of 8.5 KiB and one writer at 60 MiB/s, 4 s each, on a machine with a load of 17:

| Writes | None | 64 KiB | 128 KiB | 256 KiB | 1 MiB | 128 KiB, unpaced (596 MiB/s) |
| --- | --- | --- | --- | --- | --- | --- |
| Read p99, µs | 651 | 634 | 460 | 411 | 1,138 | 485 |

Up to 256 KiB the effect is below the noise, so that is the size. The pause after each write equals its duration. A controller
that follows the readers' p99 was not built: this device gave it nothing to react to. A physical SSD's tail under writes is
unmeasured.

## First measurements

6 GiB of random rows, 512 MiB of memory, two reader threads, three 8-core virtual machines, one run of 10 s each, before the
row cache. No read reached the store.

| Machine | Shop p99, null; fstore | Gets p99, null; fstore | Saturated gets per core, null; fstore |
| --- | --- | --- | --- |
| 1 | 1.9; 575 ms | 2.4; 9.4 ms | 62,000; 30,000 |
| 2 | 24 ms; over 5 s | 2.6; 5.1 ms | 58,000; 32,000 |
| 3 | 65 ms; over 5 s | 2.6; 3,500 ms | 67,000; 24,000 |

These devices saturate at 45,000 to 80,000 reads/s, and the shop mix needed 1.25 for each client read. That led to the row
cache. I had expected the profile to show one large item; it was flat, with 58% in the kernel, and bound by CPU cache misses.

More reader threads cost CPU. On a quiet 32-core machine with JSON rows, 2, 3 and 4 threads had a p99 of 0.98, 0.75 and
0.98 ms on 1.74, 2.13 and 2.42 cores (6 s each); the null server had 0.39 to 0.51 ms on 1.25 to 1.66.

## A collapse after twelve minutes

Short runs looked good. The first long ones (6 GiB of rows growing by 3 MB/s, 512 MiB of memory, 8-core machines) did not:

| Load | p99 by minute, ms |
| --- | --- |
| JSON, uniform, 15,000 reads/s | 2.1, 2.3, 3.3, 27, 3.2, 2.4, 2.4, 2.5, 2.9, 3.1, 3.4, 8.2, then over 5,000 with a third of the reads failing, for good |
| Random, moving hot set, 20,000/s | 6 to 1,400 for ten minutes, then over 4,000 |
| JSON, moving hot set, 40,000/s | Over 200 in 14 of the first 18 minutes, then failures |

I first blamed the hosts. Sampling `INFO` and the device each second showed the memory cache at its floor of 64 MB, and two
device reads for each client read. Three mechanisms fed each other:

1. Interior pages were evicted first once they took a quarter of the cache. The growing database reached that, and the device
   bytes per read jumped from 7.5 to 13 KiB within a minute. They now get every other eviction step, up to three quarters.
2. Under a backlog every session prefetched its queued reads, which pinned 60 to 100 MB that the limiter took from the cache.
   With 64 client reads pending on the disk, sessions no longer prefetch.
3. Warming read thousands of pages at a queue depth of 4 through a device with 4 ms of latency. Adoptions timed out, the overlay
   grew, and the abandoned reads kept their buffers. Pages that a disk holds now get 250 ms and are then dropped.

The three were changed together, so their separate gains are not known. `docs/performance.md` has the runs after them.

### The fourth cause: huge pages

With those three fixed, the uniform run still collapsed in minute 14, and the others' caches had halved to 150 MB. I suspected
slab fragmentation from the rows. jemalloc's statistics ruled that out (237 MB allocated, 264 active), and showed 402 MB
resident where the kernel had about 600. This is the effect in [soak.md](soak.md): `khugepaged` refills purged holes. What that
entry missed is that it does not settle. The limiter takes the refilled bytes from the cache, the evicted pages are purged, and
those holes are refilled in turn, so any node at its limit loses its cache at up to 1.6 MB/s.

| Option | Judgement |
| --- | --- |
| No huge pages | A cached read takes a fifth longer |
| `MADV_NOHUGEPAGE` on purged ranges | Splits the mappings without bound |
| Never purge the page arena | The limit would not hold when the overlay grows |
| **`PR_SET_THP_DISABLE` while the untracked memory exceeds its allowance** | Existing huge pages stay, and a node below its limit is unaffected |

## Against the targets

Commit 793dddc against 0a95955, Kvrocks and the null server, on a quiet 32-core machine; `docs/performance.md` has the ranges.
The rounds shared one growing database.

| Rows | Shop p99, ms | Null server's | Saturated gets per core, share of the null server's | Restart: under 5 ms after |
| --- | --- | --- | --- | --- |
| Random | 1.68, 1.19, 1.93 | 0.46, 0.56, 0.49 | 68, 71, 52% | 2, 2, 2 s |
| JSON | 1.08, 0.69, 1.53 | 0.52, 0.39, 0.51 | 60, 61, 64% | 7, 4, 3 s |

With three reader threads, on 4ba5a2b, the shop p99 was 0.82, 1.20 and 0.89 ms on random rows and 1.03, 0.68 and 0.90 ms on JSON
rows, on 2.07 to 2.29 cores, and a restart took 2, 3, 3 and 2, 3, 3 s. So a third thread buys the latency target with the CPU target.

An earlier comparison of cached gets, on 3e23b8f, had 264,000 to 275,000 a second against 276,000 to 280,000 for 0a95955; this
one has 261,000 to 274,000 against 249,000 to 268,000. So the difference is within the noise between machines.

Not tried yet: a filter for runs of one leaf, which a model credits with a tenth of the device reads; fewer allocations and
coroutine frames per miss, each at most 2% of the profile; and the 72 MiB that the threads' arenas keep from the cache.

## Thirty minutes

8-core machines, JSON rows, one run each. The machines differ, so the first two lines do not compare the commits.

| Commit, load | Null server's p99 | p99 by minute, ms |
| --- | --- | --- |
| f9a2f7e, 40,000/s, moving hot set, 3 threads | 2.0 ms | 4.8, 2.7, 4.0, 4.8, 4.9, 0.9, 0.9, 0.9, 1.2, 2.3, 3.3, 1.2, 1.7, 3.3, 3.5, 65, 3.7, 14, 5.9, 24, 5.3, 14, 16, 2.3, 1.8, 1.4, 3.0, 30, 6.3, 11; no read failed |
| 3d79ae0, the same | 13.5 ms | 6.6, 177, 6.3, 522, 30, 151, 3.2, 902, 956, 459, 116, 371, 5.4, 120, 7.5, 554, 321, 826, 772, 604, 298, 369, 14, 784, 1,325, 960, three over 5,000 with 456,000 failed reads, 1,233 |
| f9a2f7e, 15,000/s, uniform | | 2 to 6 for eleven minutes, 23, 172, 2,080, then over 5,000 with failures; stopped after 18 |
| 3d79ae0, the same | 1.3 ms | 3.0 to 5.1 for 19 minutes, then 6.8, 11, 4.4, 4.1, 23, 7.7, 591, 4.2, 78, 4.3, 6.2; no read failed |
| f9a2f7e, 20,000/s, random rows, moving hot set | | 2 to 51 for nine minutes, then 4 to 1,099; stopped after 18 |

With the limit on huge pages the caches held 248 and 275 MB in minute 16, where they had held 66 to 178 MB, and the uniform run
no longer collapses. The spikes fall mostly on the minutes in which the hot set moves. The failures in minutes 27 to 29 of the second
line, and the store reads in minute 26 of the fourth, were not examined.
