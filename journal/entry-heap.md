# An allocator for the cache's entries

**Problem.** On a full follower with JSON rows, the warm thread took 0.10 to 0.19 cores and sometimes stalled for half a second. A third of its time was in
`madvise`, waiting for TLB shootdowns on the readers' CPUs. The process took 4,500 page faults a second, and only 80 of its 1,220 MiB were in huge pages.

jemalloc's statistics, with a cache of 642 MiB, showed why. The page arena had 700 MiB in slabs and another 25 to 40 MiB in free extents between them.
That took the process over its resident limit every one to five seconds. The limiter then purged those thousands of small extents, and the next insertions
faulted them in again. The allowance for free memory is fixed, so a larger cache would purge more. Huge pages were also disabled from the start: the check for
memory that `khugepaged` refills fired on the unused parts of the first huge pages, before anything had been purged.

| Option | Verdict |
| --- | --- |
| Reserve 5% more of the limit for free extents | Not built. It costs device reads, and one purge still splits every huge page. |
| One arena for all large allocations | The threads' free memory fell by about 20 MiB, and the page arena was purged as often. Kept. |
| Log-structured segments | Not built. Pages become obsolete in any order, so at 90% utilization a cleaner would copy about four bytes per byte inserted. |
| Boost.Interprocess's best fit | Not built. Its red-black tree costs a dozen CPU cache misses per call, and it cannot return part of its memory. |
| **Best fit with boundary tags, in chunks of 2 MiB** | Chosen; 190 lines |

One free list per 16 bytes of size and a two-level bitmap give the exact best fit in constant time. Rows fill the gaps that leaves leave, so no
entry has to be copied to keep slabs dense, as eviction did before. When the cache has to shrink, the heap stops allocating in its oldest chunks, the cache finds
their entries by the addresses in its hash table and copies them, and whole huge pages are returned.

| 8 GiB of JSON behind 768 MiB, 75 s, the hot set moving every 30 s | jemalloc | The entry heap |
| --- | --- | --- |
| Rounding of an entry's size | Up to 25% | 16 bytes with the header |
| Memory for 642 MiB of entries | 700 to 735 MiB | 658 to 674 MiB |
| Purges of any arena | 39 | 3 |

With 12 GiB behind 1 GiB on a virtual machine, 970 of 1,220 MiB then stayed in huge pages, and the fetch and adoption threads took no page faults in most seconds.
In [the model](memory-tiers.md#method), the entries that no longer are rounded lowered the device reads per read from 0.551 to 0.536.
