# A table's writes stopped during a merge of runs, after a switchover and in a store outage

**Found by** two independent testers (models), of the storage engine and of the system's limits.

**Symptoms.** Writes waited for 9.5 s and got `UNAVAILABLE writes to this table arrive faster than they can be merged`:

- while a merge of runs raised `merge_backlog_bytes` from 339 to 441 MiB without any write;
- after `PROMOTE`, which raised it from 100 to 340 MiB;
- from the first second of a store outage on log nodes, with the overlay at 65 of 1,024 MiB.

**Causes.** A step leaves the rows that it has copied in its sources. The backlog deducted them only for merges into the base, and without their interior pages, which are a third or more of a run with long keys.
`stored-bytes` did not deduct them at all. That progress is only in the primary's memory. And only a finished checkpoint granted credit.

**Fix.** The progress of every compaction is deducted, in the unit of the trees' sizes: each row counts its part of its leaf and of the pages above it.

The checkpointer is *catching up* at the start of a term, after an abandoned checkpoint, and once the store has completed no upload for 1.5 s. That lasts while each checkpoint is late, but faster than the one before it.
Meanwhile it renews the credits every second, and the backlog is *tolerated*: it does not lower a credit. So is that of an unreadable table. An eighth of what the table then merges goes to its tolerated backlog, which also
falls with the backlog itself. It never exceeds half of the base plus twice the overlay limit, so repeated takeovers cannot let the runs grow without a bound.

Two further stops would have followed. Reads that fail in an outage made a compaction restart with steps of 4 KiB. And a successor's merge could reserve 32 runs, which leaves only 8 until the credit is 0; it now takes at most 20.

| Rejected, on paper | Why |
| --- | --- |
| Store the progress in the catalog | It needs a new stored format, and does nothing for an outage. |
| Infer the progress from the trees or the page lists | A wrong guess would skip rows, and lose them. |
| A floor for the credit at the rate of the table's merges | Steps are installed only in some checkpoints, and in none during an outage. |
| Renew credits whenever a checkpoint is late | If the load makes it late, that makes the next one later. |

**Cost.** A successor still repeats the merge. Until the tolerated backlog is gone, a table can have more unmerged bytes, and a writer that merges limit gets 7/8 of their rate.

## Measurements

Four closed-loop clients updated scattered rows of 4 KB in 640 MB, on a primary with 512 MiB and log nodes. These are single runs, side by side on 5 CPUs of a machine with a load of 60. The rates are rows/s, by 8 s.

| | One table: before; after | 16 tables: before; after |
| --- | --- | --- |
| Without a fault | 1,800 to 2,700; 2,200 to 2,600 | 9,100 to 13,500; 9,300 to 13,000 |
| Its backlog, MiB | 57 to 99; 72 to 85 | 65 to 98; 71 to 100 |
| Its checkpoints per second | 1.0; 0.9 to 1.1 | 1.1 to 1.5; 1.1 to 1.5 |
| With an outage of 3 s, twice | 1,300, 1,600; 5,900, 6,200 | 2,900, 4,900; 9,600, 8,800 |
| With a switchover, three times in a row | 120, 120, 100; 6,600, **120, 100** | 7,500, 3,400, 2,700; 16,400, 17,200, 17,900 |
| Largest backlog, MiB; most runs | 128, 18; 665, 27 | 98, 14; 601, 28 |

So a flood that meets five faults in 50 s, while no merge can finish, reaches the bound of the tolerated backlog. Its writes then waited for up to 8.4 s, though none failed.
A fixed rate of 10 MB/s was sustained through an outage of 60 s and a switchover after it. Before, it fell to 1% after the outage.

**Tests.** `BacklogTest` and `BacklogOutageTest` in `tests/cluster/checkpoint`, `ProgressIncludesTheInteriorPagesOfLongKeys`, and with `--long` `tests/faults/test_sustained_writes.py`.
