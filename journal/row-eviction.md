# Admission and eviction of cached rows

**Problem.** In the shop workload at 40,000 reads/s, with 6 GiB of rows and 512 MiB of memory, the [row cache](row-cache.md)
cost much and kept little. Temporary counters showed why:

- It inserted 32,000 rows a second, which left the probation queue after 2 s, nearly all without a hit.
- The protected queue held 6 MiB of rows and 173 MiB of pages. New runs and admitted pages turned it over within seconds,
  and gave a row no longer than a page of twelve times its size.

## Model

The machine was too busy for many real runs, so the policies were compared with a throwaway program that drives `PageCache`
with the workload's key distribution, scans, appends, runs and merges. It has no updates and no interior pages. It gave 0.83
to 0.89 device reads per read for the old policy, where the follower made 1.0. A first version with tables of equal size gave
0.57: hot merchants are also the large ones.

Device reads per read with 250 MiB for leaves and rows:

| Policy | First 20 s | After 100 s | Row insertions per read |
| --- | --- | --- | --- |
| Rows share the pages' queues | 0.85 | 0.89 | |
| The same, with admission at the second miss and stricter admission of pages | 0.90 | 0.91 | 0.06 |
| A row queue without probation, with eviction steps in proportion to bytes | 0.89 | 1.03 | |
| A row queue after probation | 0.85 | 0.82 | 0.69 |
| The same; new runs not protected | 0.86 | 0.88 | |
| The same; four times the ghosts | 0.85 | 0.87 | 0.69 |
| **A row queue, with admission at the second miss** | 0.91 | 0.84 | 0.03 |
| For comparison, the fourth with 100 MiB more | 0.80 | 0.72 | |
| For comparison, the fourth if runs of one leaf had filters | 0.85 | 0.73 | |

Admission at the second miss has slightly more reads than probation, and learns more slowly: with a hot set that moved every
30 s, a variant of it made 0.75 reads against 0.71 with probation and 0.69 before. But by the profile an insertion costs about
a third of a disk read, on the reader, the fetch thread and the reclaiming thread together, so it needs the least CPU time in
both cases.

Two additions followed. Rows have their own ghosts, so that they do not shorten the pages' history. And one first miss in 32 is
admitted anyway, because rows that are read in a cycle overwrite each other's ghosts forever.

## Measurements

`bench/ssd.py compare --data-mib 6144 --phases shop --value-formats random --bench-option read-rate=20000 write-rate=5000`,
alternately, on a virtual machine whose CPUs and disk other jobs saturated. The new build also has half the ghosts for pages,
and the other changes of ten minutes.

| Warmup | Policy | Pages from the disk per read | Device KiB per read | Cores | Of the fetch thread |
| --- | --- | --- | --- | --- | --- |
| 25 s | Old | 1.61, 1.32, 1.26 | 10.2, 9.4, 9.2 | 1.37, 1.31, 1.22 | 0.07, 0.06, 0.06 |
| 25 s | New | 1.26, overloaded, 1.24 | 9.3, overloaded, 9.1 | 1.21, overloaded, 1.20 | 0.03, overloaded, 0.03 |
| 75 s | Old | Overloaded | | | |
| 75 s | New | 1.18 | 8.5 | 1.19 | 0.03 |

The overloaded runs failed a third to a half of their reads; that of the new policy was behind from its first second. An
earlier run of the new policy at this rate was overloaded too, as were all runs of both policies at 40,000 reads/s while the
machine was that busy. Only the fetch thread's saving is beyond the noise.

## Not changed

- **The miss path.** Its allocations, mutexes, timer and coroutine frames are each at most 1.3% of the profile. The copy in
  `decode_page` is 2%, but it is also the first access to the device's bytes, which the checksum would pay instead. Sending
  replies takes 22%, `io_submit` 20% and `epoll_wait` 9%.
- **Warming.** It makes 0.6% of the device reads.
- **The memory limiter.** Of 512 MiB, the cache had 270 to 280. The threads' arenas retained 95 to 160 MiB of free memory, of
  which 72 count against the cache; allocator metadata took 13 and fragmentation about 20. Purging more would bring back the
  stalls of [memory-limit.md](memory-limit.md#free-memory-of-other-arenas).
- **Half of the capacity for interior pages.** The model, extended with them, gained at most 4%.

**Open.** A run of one leaf has no filter outside that leaf, so every uncached get in its table needs it; 18% of the gets' device
reads were for leaves under 6,000 bytes. And an overload sustains itself: waiting requests take memory from the cache, interior
pages are evicted, and a read then needs 2 to 2.6 pages instead of 1.25.

[memory-tiers.md](memory-tiers.md) has the policy that replaced this one.
