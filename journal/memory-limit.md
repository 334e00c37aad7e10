# The memory limit

**Problem.** `--memory-cache` bounded only the bytes of cached pages. The overlay, pinned snapshots, fetches, client
buffers and the allocator came on top.

**Options.** Charging each consumer needs a hook in every component, and still misses fragmentation and whatever is added
later; it was not built. Instead the node reads jemalloc's statistics every 100 ms and gives the cache the remainder. The
reservation rises at once and decays over about 13 s, so the overlay's sawtooth does not evict at every adoption.

| Version | Limit (MiB) | Peak resident under the workload (MiB) |
| --- | --- | --- |
| Heap statistics only | 384 | 540, sampled every 4 s |
| Also counting resident memory that jemalloc does not track, beyond 64 MiB | 160 | 289 to 298 |
| The same | 512 | 641 |
| The same, freeing memory on the low-priority adoption thread, CPUs saturated | 512 | 1,664 |
| Freeing on a normal-priority thread, equally overloaded | 512 | 910 |
| Also bounding the read-ahead of pipelined requests | 768 | 903 |

The wrong guess was that reclamation is background work. At 20,000 misses a second, 160 MB of evicted pages a second wait
for it.

**Open.** The cache can only give up what it has. A bulk load at about 90 MB/s took followers with limits of 160 and
384 MiB to 502 and 1,107 MiB, because the overlay's own limit (512 MiB) is not derived from the memory limit. Lowering it
would make a follower restart from a checkpoint more often, and was not tried. A primary with 2,048 MiB reached 2,502 MiB
during scattered writes, with the first version.

The overlay limit has since been derived from the memory limit (a quarter, from 64 to 256 MiB); its effect on small
followers is not measured. Followers with 1 GiB peaked at 1,190 to 1,230 MiB during bulk loads of 3 and 32 GiB, so the
first stated margin of 192 MiB was too low, and is now 256 MiB.

Peak resident memory of a follower during a load of 2,000 MiB through the log, one run each:

| Limit (MiB) | 128 | 256 | 512 | 1,024 |
| --- | --- | --- | --- | --- |
| Peak (MiB) | 524 | 574 | 699 | 1,197 |

The margin therefore holds from 512 MiB. Below, the floor is the log after the newest checkpoint, which the primary's
overlay limit sets. A follower that stopped applying it would be stale, and could not take over, so that was not built. A
follower with 1 GiB on saturated CPUs, whose adoptions fell behind, once reached 1,333 MiB, before the changes below.

## One arena for pages

A follower that missed 11,000 times a second took 37,000 page faults a second, and spent a quarter of a core on TLB
shootdowns, which also interrupt the readers.

| Cause | Change | Effect, on six shared vCPUs |
| --- | --- | --- |
| Over the limit, all free memory was purged ten times a second, including what the next misses would reuse | Purge only above 32 MiB of free memory | 7,000 faults a second, at a higher limit and 8,600 misses a second |
| An evicted page returned to the arena of the thread that had loaded it, so one arena grew while another was purged | One arena for all cached pages | Not measured by itself |
| A reader that allocates cached pages grows the heap. The first touch of a huge page took about 10 ms in this virtual machine. | Readers use transient pages, which the fetch thread copies | With the previous change, p99 of disk hits fell from 5.9 ms at 30,000 reads/s to 1.6 ms at 25,000 |
| At 16,000 misses a second, pinned and retired pages still moved the heap by more than 32 MiB | The cache leaves 64 MiB of the limit unallocated | Together with the end of timed purging, the warm thread went from 0.30 to 0.08 cores |

Before that last change, the `large` scenario peaked at 1,227 and 1,295 MiB with a limit of 1,024, the second beyond the
stated margin. A [repeat at full size](final-measurements.md#data-four-times-the-caches) on a busy host peaked at 1,765 MiB.
Otherwise the excess was 129 to 153 MiB in three smaller runs of it, 152 MiB
in the `disk` scenario (before: up to 222), and 149 and 150 MiB in bulk loads at 512 and 1,024 MiB.

**Open.** Shrinking the cache frees scattered pages, and purging those splits huge pages.

## Scan resistance

Plain S3-FIFO promotes a page after one hit. A scan hits each page several times within milliseconds: the prefetch, the
repeated execution and the next slice. So new leaves first pass an entry queue (1/32 of the cache) whose hits are
discarded, like the correlated reference period of 2Q. Its price is that a page which is hit only while in that queue
stays unprotected. `PageCacheTest.StaysBoundedAndKeepsHotPagesDuringScan` hits each scanned page five times.

## The limit under an overload of misses

One run of `bench/cold_cache.py large` on a0303b8 failed 18% of its reads and peaked 741 MiB over a limit of 1 GiB. Keeping
huge pages was the suspect, since reusing one purged page faults in 2 MiB. Single runs of 20 s on another machine, two at a
time on 15 CPUs each; the last two reused the stores of the first two:

| Build | Failed reads | Adoptions | Peak, MiB |
| --- | --- | --- | --- |
| 128197a with `MALLOC_CONF=thp:never` | 9% | 21 | 1,104 |
| 8193385, before timed purging was turned off | 26% | 12 | 1,242 |
| 128197a with `PR_SET_THP_DISABLE` at the first purge | 34% | 4 | 1,269 |
| 128197a | 30% | 1 | 1,287 |

The earlier commit fails too, so the failed reads are no regression: the load is at the follower's capacity. The 741 MiB
did not recur, and disabling huge pages at the first purge showed no gain, so it was not kept. Two leads remained. Without
huge pages from the start, everything was better in this scenario. And adoption starved behind readers' misses, so the
overlay grew; that ended with the [shortage of CPU time](miss-path.md#sustaining-the-large-scenario).

## Free memory of other arenas

Some twenty threads each have an arena, whose use swings by 5 to 40 MiB. Together their free memory exceeded the 96 MiB
that the limit left, so all arenas were purged again and again. Each thread then faulted its memory back in, 2 MiB at a
time: 6 to 8% of the readers', the fetch thread's and the store client's time, in stalls of 10 to 100 ms.

Free memory outside the page arena now counts as occupied, up to an eighth of the limit, so the cache gives way and
nothing is purged. Beyond that the arenas with the most are purged. A run has about ten purges. By itself this took the cached
client's p99 from 13 to 2.3 ms, and the warm thread from 0.47 to 0.12 cores. It costs the cache up to that eighth.
Thirteen later runs of the scenario peaked at 1,156 to 1,188 MiB.

Fewer arenas would have less free memory, but a reader would share a lock with a low-priority thread. That was not tried.

jemalloc does not split a free extent for an allocation 64 times smaller. With `lg_extent_max_active_fit:64`, a primary
far below its limit had 1,857 instead of 2,227 MiB resident after 150 s of writes, for the same 1,350 MiB allocated; a
follower had 1,610 MiB either way (one pair of runs).

Peaks in a bulk load are now 581, 728 and 1,159 MiB for limits of 256, 512 and 1,024 MiB, before that last change.

## Budgets

On the SSD workload the cache had 650 to 700 MiB of 1 GiB, and a backlog of reads shrank it further. The rest was 128 MiB of the threads'
free memory, about 55 of other allocations, 50 of rounding to size classes, 32 of headroom, 25 each of fragmentation and allocator metadata, and 16 of hash table.

The cache now has a fixed 878 MiB, which includes the rounding; the old figure would have been 700 to 750. Free memory no longer counts against it,
and neither does the clients' account. The measurement remains only so that the overlay and checkpoints can borrow. Half of the gain
comes out of the margin: peak resident memory rose from 1,152 to between 1,232 and 1,254 MiB, against the bound of 1,280. An earlier version with 16 MiB
more allowance reached 1,300 on saturated CPUs, when adoption starved and the cache had to shrink by 200 MiB.

[Compressed entries](memory-tiers.md) fragment jemalloc's slabs whenever the mix of sizes shifts, as when rows displace leaves in the first minutes.

| Version | Unused in slabs at the worst time | Smallest cache |
| --- | --- | --- |
| The former feedback loop, whose shrinking fragments further | 146 MiB | 547 MiB |
| A budget; eviction reallocates every second entry that it keeps | 121 MiB | 827 MiB |
| **Every entry** | 65 MiB | 878 MiB |
| The same, with all slabs of 64 KiB | 251 MiB | 721 MiB |

Purging the page arena last, to keep its huge pages, failed: they were lost anyway, as they are in the earlier version once the cache is full,
and the threads' arenas were purged by 3 GiB in two minutes. **Open:** only an allocator of the cache's own would keep them.
