# Warming from the new packs

**Problem.** At the [peak](peak-workload.md), a follower made 0.595 device reads per read, against 0.432 without writes. Its adoption thread rebuilt the runs of most of the 16,000 tables in every second,
and the warm thread fetched those whose inputs had been evicted.

Counts are from `device_reads --peak --cache-mib 104 --aging-seconds 60 --seconds 120 --report-seconds 40`, in its last interval. They are deterministic. Its CPU times come from a busy machine, and vary by about a tenth.
`--rebuild` turns the copying off.

## Where the reads and the memory go

A temporary build counted them by the kind of page, in seconds 120 to 160:

| | Gets: no writes; peak | Scans | Warming | MiB in memory |
| --- | --- | --- | --- | --- |
| Leaves of bases | 0.368; 0.442 | 0.053; 0.089 | 0 | 70.4; 34.8 |
| Runs of one leaf | 0; 0.001 | 0 | 0 | 0; 6.6, of which 5.8 are plain |
| Leaves of other runs | 0; 0.025 | 0; 0.027 | 0; 0.007 | 0; 25.3 |
| Interior pages | 0 | 0 | 0; 0.003 | 5.4; 6.1 |
| Rows | | | | 28.3; 25.9 |

Reads of runs are only a third of the difference. The rest are reads of the base, whose leaves have half the memory, and lose their hits in each merge.

## A layout with fewer bytes in runs gains nothing

These are seconds 40 to 80, with rebuilding:

| Layout | Device reads per read | MiB of runs in memory | MB/s of pages written |
| --- | --- | --- | --- |
| As it is | 0.614 | 33.0 | 9.6 |
| Runs merge at an eighth of the base instead of a quarter | 0.605 | 26.8 | 11.0 |
| At 64 KiB instead of 256 | 0.605 | 23.4 | 10.4 |
| Three runs instead of five | 0.630 | 33.0 | 12.2 |

What the runs no longer cost, more frequent merges lose in hot leaves of the base. A range filter was not built. It could save at most the 0.027 reads of scans in runs, and most of those need a row:
with an eighth of the rows in runs, 93% of the scans of 20 rows have one there.

## The packs are in memory anyway

Rebuilding was [designed](warm-handover.md) to save downloads. But a follower with a disk cache downloads every new pack, and holds it in memory until it is written. That pack has each page with its LZ4 block, which is
the form that a full cache stores. So the adoption now keeps those packs, and verifies and copies the pages. It needs no input page, no rows from the memtable, and no compression.

| Cumulative | Device reads per read | Adoption, µs per read |
| --- | --- | --- |
| Rebuilding | 0.595 | 4.1 to 4.8 |
| Runs and the hot leaves of merges are copied, and cached compressed | 0.571 | 2.3 to 2.5 |
| **A merge's leaf is hot only if over half of its bytes come from leaves that were hit** | **0.560** | 2.1 |

One hit on a run's leaf used to make every leaf hot that its rows were scattered over. That did little harm only because most such leaves could not be rebuilt. A quarter or three quarters instead of half give 0.561.

| Tried on top of the second line, with the hits of runs ignored in merges (0.562) | Device reads per read |
| --- | --- |
| Of a run with three or more leaves, only the last leaf is copied | 0.584 |
| Only those of its leaves that have rows from a leaf that was hit | 0.562, for 0.3 µs more |

So the leaves of runs earn their memory: a scan needs one of a few, against two or three of a hundred in the base.

## Costs and limits

- The adoption holds up to 128 MiB of packs for about half a second, which the memory cache lends. Most of them were in memory at one time before too, while they waited for the disk. Pages beyond that are rebuilt.
- A node that owns all packs waits up to 250 ms for them, and paces the rest of the phase over less time. On profile `s3` it waited 57 ms at a quarter of the peak's scale. Pages of later packs are rebuilt.
- A node that shares the packs with its peers does not wait, and copies only from those that it happens to have.

**The ratio to a follower without writes is 1.30, and the goal of 1.25 is missed in this model.** Runs still take 30 of its 104 MiB.
