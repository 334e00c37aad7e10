# Erasing deleted rows

**Problem.** The rows of a dropped merchant were still in a pack 16 minutes later. A pack is rewritten only when it is sparse, a run is merged
only when it is large, and a disk cache never overwrites a free block.

## Where deleted bytes are

| Location | Removed by |
| --- | --- |
| A live leaf of the base or an older run, under a newer row; the key in a deletion | Merging the runs |
| Keys in interior pages | The same: an entry has exactly the first key below it |
| Replaced and dropped pages in live packs | Rewriting the pack |
| Pages of a dropped table that still count as live | The same. The tool walks these subtrees, since the list need never be empty while merchants leave |
| Table names in the last 32 manifests, which an idle database keeps for ever | A full catalog, and empty checkpoints until a root names it |
| Free blocks of a disk cache, and packs that an earlier process left there | Overwriting with zeros |
| The rest of a pack's last block: writes were padded to 4 KiB, and blocks have 16 | Padding each new pack, and one pass over the older ones |
| Hot sets | Clearing the sampler. Filtering it would take a lookup for each of 131,072 keys |

## Who drives it

| Option | Verdict |
| --- | --- |
| A job in the log and the catalog | Survives the tool, but needs a stored format, and a way to cancel it. The primary would read up to 500,000 directories. |
| The tool exports and imports the tables | Not atomic with concurrent writes, and costs the tables' whole size. |
| **The tool plans from the store, and polls idempotent requests** | Chosen. No format change. The primary answers only between checkpoints, so a failover revokes no answer. |

**When is a table merged?** A busy table always has a run, and a run that absorbs an older one gets new pages, so neither the run count nor pack
ids tell. The backlog keeps an upper bound of the oldest runs that may hold earlier rows. Absorbing never raises it, and the last step of a merge
lowers it by one.

**Which packs?** A replaced page need not hold a deleted row: an insertion replaces a leaf too. Telling them apart means reading the page and its
successors. At 1,000 scattered updates a second on 500,000 packs, nearly every pack has an overwritten row within an hour, so for all tables that
would save little. Scopes save more: a pack's directory names the table of each page, so the bytes there are compared with those that the selected
trees reference. In `PurgeTest.CostFollowsTheScope`, one dropped table or one deleted row costs 1 pack, and the whole database over 25.

A directory has table ids, and the names of dropped tables are gone, so every scope includes all dropped tables.

**Disks.** Punching holes would be faster than writing zeros, but a later write into a hole allocates blocks, which keeps readers from the inode's
lock. Zeros go through the same paced write thread as packs. That thread orders them before any pack that reuses the blocks, so nothing is reserved.

## Measurements

4 GiB of JSON rows in 16,000 tables, 10,000 writes and 20 schema changes a second, profile `s3`, `--retention 10s`, on a loaded 32-core machine.

| Scope | Merged tables | Rewritten | Seconds | The tool's memory |
| --- | --- | --- | --- | --- |
| `--dropped-only`, after 90 s of drops | 0 | 217 packs, 868 MiB | 31 | 90 MiB |
| All tables | 15,289 | 412 packs, 2,035 MiB | 118, of which 68 merge | 134 MiB |

Rewriting ran at the default `--rate` of 64 MiB/s. At that rate, all packs of 4 TB of JSON rows, about 1.7 TB, would take 7 hours. That is not measured.

The first latency measurement took only the first 30 s of a purge, in which it only merges. The scenario now measures until the tool ends.

## What went wrong

The tool deleted every object below `hot-sets/`, and the collector every one below `challenges/`. A review made a copy there, and lost it. Both now skip
nested names.

## What remains

- A repeated purge starts from a new position, so it rewrites again the packs that have gained garbage since the interruption.
- A node that has been down for over 5 minutes is named only if `--node` has it.
