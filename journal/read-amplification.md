# Reads fetch only what they need

**Problem.** When the database is on SSD, every fetched page counts. 0.1.0 fetched 15 MiB for each get of an absent key
beside a 15 MiB value, and 31 MiB in 4 s for a scan of one row behind 8,000 deleted ones. A scan of 20 rows fetched nine
pages, and a get of a recently written row two.

Process figures are from `bench/measure_cold_reads.py`, three alternating runs with the scenarios side by side, on 26
shared vCPUs at a load of 8 to 40. Page counts are from `ReadCostTest`, and are deterministic.

## Large values

| Option | Reads beside the value | Merges | Format |
| --- | --- | --- | --- |
| Value pages, referenced from the leaf (not built) | Nothing extra | The value is written once | A new kind of page and of row. Relocation finds a page by its first key, and dropping a table reads only interior pages; both would have to read leaves. Stored data gains nothing until it is rewritten |
| A flag or a last key in the parent's entry (not built) | Nothing extra | As below | A new interior page |
| **The leaf's length implies that it has one row** | Nothing extra | A value is rewritten only while it is in a run | None |

The first guess was that a new page format was unavoidable. But both writers of 0.1.0 already start a new leaf before
and after a row that does not fit, their page size of 8 KiB is not configurable, and a parent's entry has the leaf's exact
first key and its length. So a long leaf is "one row, with this key", in data that is already stored. The limit is 32 KiB,
not 8, to leave room for larger pages; `verify_page` now rejects a longer leaf with several rows.

| | 0.1.0 | Now |
| --- | --- | --- |
| Absent get | 15,360 KiB; 223, 239, 314 ms | 0 KiB; 0.1, 0.1, 0.2 ms |
| Scan that ends at the value's key | 15,360 KiB; 202, 204, 219 ms | 0 KiB; 0.1, 0.1, 0.3 ms |
| Written for ten rows of 100 bytes beside it | 15,363 KiB | 2 KiB |

Two parts change which pages a merge writes, and followers of 0.1.0 repeat merges, so they need stored format 2: keeping
the leaf when only its neighbors change, and giving a lone large leaf a parent. A root leaf has no entry with its key, so
one that was written in format 1 is still fetched until its table is merged again.

What value pages would still save: a value that goes through a run is written again with each run that absorbs it, and
once more into the base. That is the usual cost of any row below the merge threshold. A larger one makes the merge due at
once, and goes through a run only if the neighboring leaves are not in memory. Linking a run's large leaf into the base
would avoid that copy without a format change; it was not built, because rows would have to carry page references.

## Deletions

A run's size was its own bytes, and 8,000 deletions take 160 KB. In format 2 it is at least its row count times the base's
mean row size, capped at a page. That needs no new field, and the merge backlog, which sees only descriptors, then covers
idle tables. The first version missed them after a restart: the catalog was loaded before the stored format was known.
After `fstore upgrade`, old deletions are found at the table's next write or the primary's next start.

A base leaf that is wholly deleted cannot be skipped in general, since only the leaf knows its keys. Large leaves are the
exception, and scans skip them. For the rest, the old read-ahead grew by the deletions' own bytes, a sixteenth per round
with rows of 4 KB. It is now four times the skipped bytes, hidden rows included, up to 1 MiB.

| | 0.1.0 | Now |
| --- | --- | --- |
| Scan of one row behind 8,000 deleted rows of 4 KB | 31 to 32 MiB; 3.8, 3.9, 4.1 s | 8 KiB; 24, 156, 159 ms (one request) |
| Queue: p50 | 27, 30, 37 ms | 0.6 ms |
| Queue: p99 | 609, 764, 997 ms | 45, 60, 148 ms |
| Queue: written per log byte | 2.0 | 2.0 |
| **9,000 deletions scattered over 30,000 rows: written** | 13 MiB | **48 to 50 MiB** |

The queue's remaining p99 is the store: its head is cold, and the follower has no disk cache. The two changes were not
measured apart on processes.

The last row is a real loss. Scattered deletions hardly slow a scan, but a descriptor cannot tell them from dense ones, so
they now cost a leaf each, as scattered updates do. Tables of some tens of MiB lose most: small ones merge at a quarter of
their rows anyway, and in large ones deletions never shared leaves. Telling them apart needs the base's interior pages
when a run is written, and a new field in the manifest; that was not built. Without deletions nothing changes:
`table_layout` prints the same page bytes per log byte in all six workloads (5.2, 5.5, 5.3; scattered 6.4, 11.3, 14.4).

## Gets and scans

- A get fetched the base's leaf together with a run's leaf even when the run's filter had the key. It now waits, and 0.5%
  of the probes of a filter cost a second round.
- Each tree of a scan read 1.5 times the whole scan ahead, though runs supply few rows. Now the trees share one end key:
  the nearest at which one of them alone has enough rows. The estimate is made at the miss, not at the start of the slice.
- A cursor can stand at a leaf's first key without the leaf, so a run that begins beyond the scan is not fetched.
- A scan released its pins at every miss, including the leaves that it was in. It now does so only after 128 KiB.

A table of 8,000 to 11,000 rows under the shop's writes, with only its interior pages in memory; means of 300 reads:

| Read | Pages before; after | KiB | Ranges of adjacent pages | Rounds |
| --- | --- | --- | --- | --- |
| Get | 1.05; 1.03 | 7.6; 7.5 | 1.05; 1.03 | 1.00; 1.01 |
| Get of a recent row | 1.96; 1.02 | 13.2; 7.1 | 1.96; 1.02 | 1.00; 1.00 |
| Ten gets | 10.5; 10.3 | 77; 76 | 10.2; 10.0 | 1.00; 1.07 |
| Scan of 20 rows | 8.9; 5.2 | 62; 37 | 4.2; 3.9 | 1.02; 1.02 |
| The same, reverse | 5.8; 5.0 | 41; 36 | 4.1; 3.8 | 1.03; 1.02 |
| The newest 20 rows | 8.9; 5.7 | 59; 36 | 3.2; 3.4 | 1.00; 1.00 |
| Scan, half of the leaves cached | 3.7; 2.3 | 26; 17 | 2.5; 2.0 | 1.21; 0.95 |

A margin of half instead of a quarter on the row count fetched 6.8 pages for the newest rows, with no fewer rounds.

About three of a scan's pages are the base's, where 2.4 are needed: the start's position within its leaf is unknown. The
others are one leaf of each run, which only a range filter could exclude.

**Cost when cached.** Timings varied by 30% between runs of one binary. Under callgrind, in `table_layout smoke`, a get
takes 1.5% more instructions and a scan 3.5% more.
