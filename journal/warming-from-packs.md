# Warming from the new packs

**This gained in the model, lost on real followers, and was reverted.** The code is in commit 615e939a. A [second attempt](adoption-cost.md) was kept.

**Problem.** At the [peak](peak-workload.md), a follower made 0.595 device reads per read, against 0.432 without writes. Its adoption thread rebuilt the runs of most of the 16,000 tables in every second,
and the warm thread fetched those whose inputs had been evicted.

Counts are from `device_reads --peak --cache-mib 104 --aging-seconds 60 --seconds 120 --report-seconds 40`, in its last interval. They are deterministic. Its CPU times come from a busy machine, and vary by about a tenth.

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
the form that a full cache stores. So the adoption kept those packs, and verified and copied the pages. It needs no input page, no rows from the memtable, and no compression.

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

## Real followers

The adoption held up to 128 MiB of packs, which the memory cache lent. A node that owns all packs waited up to 250 ms for them, and rebuilt the pages of later ones.

`bench/run.py peak --systems fstore --paths direct --followers 1 --keep-data --aging-seconds 40 --warmup-seconds 40 --seconds 15 --bench-option read-rate=50000`, on an idle machine with 32 cores, with at most 0.3% steal time.
The runs alternated on one database. The second binary also had the changes of the [primary](write-throughput.md#the-limits) from the same day.

| | Rebuilding | Copying |
| --- | --- | --- |
| Device reads per read, with those of the primary's merges | 0.805; 0.832; 0.844 | **0.897; 0.871; 0.933** |
| Read p99, ms | 76; 193; 94 | **146; 260; 480** |
| Reads a second that needed the disk | 26,400; 26,400; 27,000 | 26,200; 26,800; 26,800 |
| Cores of the adoption thread | 0.22 | 0.17 |
| Cores of the follower | 3.78 to 3.80 | 3.72 to 3.75 |
| Mean first phase, ms | 877 to 895 | 856 to 872 |

The cause was not isolated. As many reads needed the disk, but each needed more pages, which points to runs that were not warmed. The model has unlimited time and a cache of a fixed size, and the real follower has neither:

- Its first phase exceeds the [750 ms](adoption-lag.md#the-bound) after which warming stops, with either design. Waiting for the packs uses up to a third of that time.
- The packs that it holds come out of the cache.

**So the deadline probably matters more than the method.** With rebuilding, too, the real follower makes 0.8 device reads per read where the model makes 0.6, and each run that is not warmed costs about four. The next attempt should
first count `adoptions_partly_warmed_total` and the skipped pages at the peak. It should then warm the tables that are read most first, since the deadline now cuts off tables by their id.
