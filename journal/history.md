# History and restore

**Problem.** A dropped table was gone after 60 s. A day of the shop workload is 86,400 checkpoints and 6.8 million log segments, and the
collector must stay safe on a deposed primary, which may wake up at any time and delete what it once released.

## Where the history is recorded

| Option | Verdict |
| --- | --- |
| A longer `--retention` | It keeps everything written, 2.8 TB a day, and the disk caches' released packs too. A new primary restarts the period. |
| An index object that the root names | Each expiry takes two PUTs, even on a full store, and readers race with the index's replacement. |
| In the catalog, like leases | Every follower reads it at its start, and an idle database needs a checkpoint to expire anything. |
| **The kept checkpoints in the root** | Chosen. One conditional write orders "keep" with the release of that checkpoint's objects. In `HistoryPolicyTest` the root has 13 entries and 0.4 KB for an hour, 50 and 1.7 KB for a day, 71 and 2.7 KB for 30 days. |

A kept checkpoint reuses the full catalog and the manifests that it already had. Its entry only names them.

## Which packs it needs

A pack is live from the checkpoint that writes it to the one that releases it. Pack ids increase, so the next pack id of a kept checkpoint
and the id of the releasing checkpoint decide whether one has the other. Only the second must survive a failover.

| Option | Verdict |
| --- | --- |
| A new primary reads all kept catalogs | Estimated at 1 GB at 4 TB, and it misses an import that was attached and dropped between two of them. |
| It treats every unknown pack as just released | Safe, but daily failovers would never free or erase anything. This is the fallback when the list is damaged. |
| **A list, written with each kept checkpoint, plus that checkpoint's catalog** | Chosen. It had 6,067 packs and 67 KB after an hour. |

That leaves imports after the newest kept checkpoint, whose released packs look like those of an aborted import. So each checkpoint that commits
an import is kept, and thinned later. Without this rule, 2 of 1,000 simulated histories lose a pack.

## The log

The collector listed `log/` four times a minute, which would now be 6,800 requests each time. It deletes expired segments by range instead. The
listing stops at the first page without old slots, and takes four further pages from a rotating position for stores that list in no order.
The listing of `checkpoints/` does grow, by the kept manifests: a few pages for 50 chains of up to 128.

Segments got a time, because checkpoints alone would resolve `--at` only to five minutes, or an hour.

## Protecting a restore

Suspending expiry while any export runs is one line, but a loop of exports would then stop it for good. Deferring the deletions in the collector's
memory does not survive a failover. So a checkpoint that leaves the history is first *retired* in the root, with the newest export that may read it.
The collector needs no new rule, and no new command or kind of lease exists.

## Reading a past state

The replayed rows of a busy merchant do not fit into memory, and appends put them all into the last slice of an export. They are sorted externally and written
as one more run of each table in a local file. The exporter's planner and merge then work unchanged, and a restore is the same pipeline with pages as its output.
Attaching the old pages without a copy was rejected: their packs would be referenced again after a release, which a deposed collector cannot know.
Rows are selected by their table's name at that point. Only if a skipped table is later renamed into the prefix, the log is read twice.

Mistakes on the way:

- The read-ahead of 512 segments follows their sizes so far, so a burst of 64 MiB records could have taken 32 GiB. Each read now has a size limit.
- `--replace` first listed the prefix's other tables and dropped them in the commit's transaction. A table created in between survived, which a review found. A
  condition on the schema would rarely hold at 20 changes a second, so the primary now drops them when it sequences the record.
- `--keep 1M` was a minute.

## A full store

- The first version doubled the deleted part in each round. A few seconds of refused PUTs then cost a whole day. It is now one kept checkpoint per round.
- Shortening the history needs a PUT of the root, which a store above its quota refuses too. As a last resort the collector deletes the oldest log without it,
  since no node needs that. At first the root went on offering those positions, and no alert fired. The primary now reads the first segment once per retention period.
- Writes were never refused while any history remained. With a refused root, each then waited for its timeout, indefinitely. They are now refused after 5 s without progress.

## Finding the moment

An index of schema changes would have a gap after each failover, and take an estimated 400 MB a day. Comparing kept catalogs is fast, but shows nothing for a table that was
created and dropped between two of them, so it is an option. On 34 minutes of history, the full search took 27 s and `--skip-transient` 4 s. The full search of a day would take 20 minutes.

## Measurements

`bench/restore.py` at b2c5ed9, on a busy 32-CPU AMD EPYC machine, with the `s3` profile and 9,980 writes a second; [performance](performance-0.3.0.md#history-and-restore)
has the results. To fit into memory, the bodies of the segments of minutes 21 to 56 were replaced by holes of the same size. No timed restore reads them.

The guess that the log dominates the cost was wrong. Gigabytes of packs per kept checkpoint, computed from the run's list of held packs, while the packs of the database grew to 8.4 GB:

| Distance | Oldest first | Sum for the hour |
| --- | --- | --- |
| 5 minutes | 0.1, 1.8, 2.7, 3.1, 3.5, 3.8, 3.9, 4.0, 4.2, 4.3, 4.4, 4.4 | 40 |
| 15 minutes, from minute 5 | 2.3, 4.0, 5.4, 6.4 | 18 |
| 30 minutes, from minute 5 | 2.5, 5.5 | 8 |

This database replaces most of its packs within minutes, so a kept checkpoint costs about one copy, and thinning divides the cost. One of 4 TB replaces a small part in
an hour. Its cost is then the rate at which old packs are released, and thinning saves only the packs that live for less than the distance. That case was not measured.
An hour is the longest distance because replaying it takes about 50 s, at the 420 MiB/s of the search above. Compressing the log was not tried.

A follower's p99 in the median second, without and with repeated restores, on one 8-CPU virtual machine with 3 to 4% steal time, three runs each. The tool, the store and
the primary share the other half of the CPUs, so exports, which change nothing on the follower, show what that alone does. There was no null server.

| | p99 in ms | Ratio |
| --- | --- | --- |
| Restores | 2.1 → 3.1, 2.8 → 3.6, 1.7 → 2.3 | 1.45, 1.29, 1.31 |
| Exports of the same position | 2.0 → 2.3, 2.5 → 2.2, 1.4 → 1.9 | 1.14, 0.89, 1.33 |

An earlier run had the store on the follower's disk, and gave 2.0 → 3.1, 3.0 → 3.1 and 3.1 → 3.2 ms, with worst seconds of 5 to 13 ms without restores and 12 to 15 ms with them.

The simulation ran 21,000 seeds with a history at 412604e, and 25,000 others at a7afe38. None violated a safety check. Seed 113016 missed the 90 s of `liveness`: with
packs of a few hundred bytes, a merge on the idle database took 96 s. It is unrelated to the history, and not fixed.
