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

**Open.** One thread verifies and copies all pages from the store, at 350 to 470 MiB/s here. Pages that would fit only on
the disk are not prewarmed.
