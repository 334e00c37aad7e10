# Prewarming

**Problem.** At 40,000 reads/s a cold follower would fetch 300,000 pages one GET at a time. The same 2.2 GiB takes 1,400
range reads when the pages are sorted by pack.

| Question | Choice | Alternatives, not built |
| --- | --- | --- |
| What is saved | Key ranges per table | Page references: merges and relocation invalidate them within seconds |
| Where | One object in the store | The local disk: a new node has none. One object per node: needs collection. |
| Who saves | A node that saw no other node's write for one interval | Only the primary: it has no readers. A lease: more machinery for a hint. |
| Order | Interior pages and runs, the hottest eighth, the rest | Strictly by heat: each tier reads most packs again |

## Steps

Shop workload, 2 GiB, profile `s3`, one run each, on contended CPUs (see [the disk cache](disk-cache.md)). The figures are
seconds from the start of the process until `warm:1`.

| Version | Disk kept | Empty disk | Empty disk, cold store |
| --- | --- | --- | --- |
| On the low-priority checkpoint thread | 7.6 | 11.9 | 13.7 |
| Own thread; readers limited to 128 GETs for 10 s; disk admission by wait time | 8.6 | 9.5 | 9.0 |
| Interior pages and runs first, store before disk; background disk reads may wait 2 s | 3.5 | 6.7 | 11.2 |
| Read-ahead of pipelined requests bounded | 3.5 | 6.0 | 8.2 |

The machine's load changed between runs, and the changes in one row were not measured separately. In particular the
limit of 128 GETs rests on a profile, in which readers' single-page GETs and the store took 41% of the CPU time, not on a
comparison. It delays readers of an empty node; on a machine with idle cores it may be the wrong trade.

**The wrong guess** was that a full disk cache makes the order irrelevant. The pages that every read needs, the roots and
runs of hot tables, are rewritten each second and so are exactly those that are not on the disk: 87 MiB, which 200 range
reads fetch in 0.35 s. With them first, the p99 after a restart with the disk kept was back at its earlier level after 2
to 3 s instead of 8 or more.

**A node without readers overwrote the hot set** in a test, because pages that return soon after eviction count as
protected. A node now saves only if readers hit at least one page.

**The first tier was a loss for small hot sets.** Its pages are spread over all packs: 73 MiB took 2,100 requests and 1.7 s,
and all of the remaining 2 GiB only 1,350 requests. It is now skipped below 4 GiB.

**The timeout ended prewarming for good.** Twenty-four followers that started together against one store machine reached it
with half of their data, and their single-page misses then saturated the store. The timeout now only sets `warm:1`. Passes
with failed requests are repeated, and requests that take over 2 s halve the concurrency.

**A hot set from a smaller node left memory unused.** With 1 GiB of rows and limits of 100% and 117% of that, the hit rate
in the first seconds was 64% both times. The rest of memory is now filled if the database is at most twice its size: 86% and 92%.

**Part of the 13 s for which eight restarted followers failed reads was the script's**: it deleted their disk caches
between the kill and the start.

**The readers' limit ended after 10 s**, whether prewarming had or not. It now lasts until prewarming ends; see
[congestion control](s3-client.md#congestion-control).

**Open.** One thread verifies and copies all pages. In a virtual machine whose host supplies memory on first touch, 72% of
its time is page faults, and it reaches 200 to 700 MiB/s. If the database does not fit the disk cache, only memory is
prewarmed.
