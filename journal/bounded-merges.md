# Merges on large tables

**Problem.** A merge loaded and pinned every leaf that its rows touch, and up to 512 tables merged at once. On a table
that is far larger than its batch of rows, each scattered row touches its own leaf and often its own parent, so 64 MiB of
100-byte rows could pin several GB. With 50,000 scattered writes/s on 3 GiB of tables, a primary with a limit of 512 MiB
reached 1,339 MiB.

## Options

| Option | Bounds | Why, or why not |
| --- | --- | --- |
| Split the rows, and merge each slice into the result of the previous one | Memory | Rewrites the root path per slice, and the slice size becomes part of the function that followers repeat |
| **One pass that stops between two parents of leaves** | Memory | Chosen at first, and replaced by [steps](#merges-in-steps). The pages are the same for any window size, so followers and older tests need to know nothing of it |
| Merge a bounded number of leaves per checkpoint, and keep the rest in the oldest run | Memory and time | Built later, see below |
| A level of runs that grows with the base | Bytes written | Not built. With 15 rows per leaf, a run must reach a fifteenth of the base before rows share leaves: 13 GB for a table of 200 GB, with its own filters and incremental merges |

A window is about 16 MiB of input. Below a page that is not loaded yet, its size is estimated as one page per row and
level. The first version of the estimate could grow between rounds of fetches, which adds round trips; now each round can
only shorten the window.

All tables share a fetch budget of 64 MiB. Reserving each table's worst case in advance was rejected on paper: 450
appended rows would reserve 7 MB and use 50 KB. Tables therefore reserve what is really missing, round by round. They
hold bytes while they wait for more, so the oldest table may exceed the limit, and waiters are served by age; otherwise
the budget fills with half-loaded tables and only the oldest proceeds.

Two consequences needed code. A merge can now fail on a damaged page after it has written others, so releases are deferred
and the written pages become garbage. And relocation reads interior pages that the same checkpoint wrote, which are no
longer pinned, so it first waits for the packs to be durable. The simulation reaches several windows in only 2 to 4 of
2,000 seeds, so `tests/checkpoint` has a scenario for each.

In the overload above, the peak was 1,339 and 1,452 MiB before these changes and 785 MiB after them. With the early refusal of
writes as well, four runs peaked at 705 to 836 MiB. At 5,000 writes/s, where a checkpoint touches 80 MB, nothing changed: 622
against 618 MiB. No table of more than 1 GiB was measured on this machine; 3 GiB of tables already give most rows a leaf of their
own, but not a parent.

## Merges in steps

With windows, a checkpoint still waited for its slowest table. I had judged that deferring merges would not lower the work
and so gain nothing. That missed who pays: the overlay filled, and every tenant's writes were refused.

| Option | Why, or why not |
| --- | --- |
| Only throttle the expensive tables | The first burst, or one large transaction, still makes a long checkpoint |
| A whole merge in the background, with its own packs | Needs packs that no root names yet to be safe from the collector, and blocks relocation for its table |
| Steps inside the checkpoint, up to a deadline | The store is idle between checkpoints, and every checkpoint takes the whole deadline |
| Steps that trim the merged rows off the run | Rewrites the run's root and filter in each step |
| **Steps that leave the run intact, with inputs loaded beside the checkpoints** | Chosen. The run hides the copied rows, so the progress needs no stored format and may be lost |

A merge whose inputs are in memory and within the budget still happens at once, and followers repeat it. Otherwise the
checkpoint writes a run, and followers rebuild a step's leaves one by one. Background reads keep at most 128 requests in
flight, so that the checkpoint's own PUTs do not queue behind them. The parents that relocation rewrites are loaded the same
way; that was not measured by itself. Each checkpoint gives the tables with a large backlog an allowance of bytes.

`bench/measure_merges.py`, one run each, on a machine that ran other work:

| | 530409f | Steps |
| --- | --- | --- |
| Heavy tenant, 40 s: checkpoints; median; longest, s | 6; 4.9; 10.2 | 39; 0.85; 1.07 |
| The other merchants: writes/s of 5,000; failed; p99 | 1,704; 131,737; timeout | 5,017; 0; 185 ms |
| The tenant: writes/s of 30,000 | 10,871 | 11,889 |
| Shop writes, 330 s: checkpoint median; longest, s | 0.54; 0.86 | 0.38; 0.59 |
| Write p99, ms | 155 | 154 |
| Bytes written per log byte | 4.8 | 5.4 |
| Stored MiB, every 55 s | 4,285; 5,226; 5,773; 6,422; 6,973; 7,299; 7,591 | 4,286; 5,308; 5,894; 6,559; 7,071; 7,386; 7,641 |

The shop run did not reproduce the long checkpoints and write tails of the 400 GB and 4 TB runs, before or after. Its growth
slowed to about 250 MiB per 55 s, of which appends explain about 150, so it approached the steady state without showing it.

Costs: a deferred merge writes its rows once more as a run, and run and base are both live until the last step, so a nearly
full store needs that space. A failover, or a checkpoint abandoned on a full store, restarts the merge from its first row.

## Staggered thresholds

After an import all tables have no runs. With equal write rates, 16,000 tables reach 450 rows at the same time give or
take 5%, so by calculation the merge rate peaks at about eight times its mean. The threshold is now spread between 128
and 384 KiB by the checksum of the base's root, which followers have too. This was tested for the spread, and not measured
on a cluster.

## No parallel checkpointer

At 50,000 writes/s of the shop workload, `perf` showed the checkpoint thread at a third of one CPU, about the same as the
control thread and each of the primary's two reader threads. The rest of a checkpoint is waiting for the store. With
scattered writes on uncached tables the thread waits for reads. Neither would gain from a second thread.

## Two full-store tests changed their setup

Their earlier versions were run against merges in steps, as an independent check of that change. One recovered, but no longer reached
an abandoned checkpoint, since the checkpoint now writes a small run. In the other, the candidate could not take over: the
overwritten table's base and its unmerged run were both live, so the test's capacity was below the live data, and there was no
garbage to delete. The new setups restore both premises. Until it is merged, a table that is overwritten whole takes twice its space.
