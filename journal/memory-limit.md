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

## Scan resistance

Plain S3-FIFO promotes a page after one hit. A scan hits each page several times within milliseconds: the prefetch, the
repeated execution and the next slice. So new leaves first pass an entry queue (1/32 of the cache) whose hits are
discarded, like the correlated reference period of 2Q. Its price is that a page which is hit only while in that queue
stays unprotected. `PageCacheTest.StaysBoundedAndKeepsHotPagesDuringScan` hits each scanned page five times.
