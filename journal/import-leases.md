# Protecting imports and exports from garbage collection

**Problem.** An importer uploads packs for hours before anything references them, and the collector deletes packs that
nothing references. An exporter reads one checkpoint for hours, and replaced packs are deleted after 60 s. Both must
survive failovers, and a killed importer must leak nothing.

| Option | Why not |
| --- | --- |
| Never collect an `imports/` prefix | A killed importer leaks its packs for good. |
| A marker object that the importer rewrites, and a collector that watches its age | The collector decides on a timeout. A paused primary that condemned an import can wake up and delete packs that its successor has attached: data loss. |
| Leases in the primary's memory, re-adopted after a failover | The successor cannot know what its predecessor condemned. The same race. |
| A hidden table per import | No new state, but `TABLE.LIST`, `table_count` and every tool would need to filter it. |
| **Leases as log records and catalog entries** | Chosen. |

With leases in the log, "commit" and "expire" are two records of which the sequencer accepts only the first. The
collector judges by published checkpoints only, as it does for everything else, so a deposed primary deletes only what is
garbage in every future. The timer decides when to write the expiry, never whether a deletion is safe. The cost is one
log record per renewal.

**Table ids.** A pack's directory names the table of each page, and rewriting a sparse pack depends on that, but a
streaming importer does not know how many tables it will find. A lease therefore reserves an aligned block of 2^20 ids
from the ordinary counter, and the block's index is the lease id. That needs no second counter, and "this import has
begun" is a comparison with the checkpoint's next table id. Each later log operation pays one or two more bytes per id.

**Adoption.** Until now only a drop could invalidate a plan, because a created table has no handle. An attached table
has one from the log. A plan prepared before the attachment would lose it, and one whose checkpoint already covers it must
not go back to the older tree. The rebase handles both, and the schema-change scenarios and the model test include imports.

**Conditions.** `ROW.CAS` right behind an uncommitted `IMPORT.COMMIT` would have seen an empty table, since the snapshot
lacks the handle. The validator reads the attached tree instead.

**Exports.** Holding everything released during an export would cost the write rate times its duration (100 GB an hour
in the shop workload), and overlapping exports would stop collection for good. So a hold covers only packs released while
that lease exists, and the exporter narrows it to the pack ids of its checkpoint. The held bytes are at most one copy of
the database. The narrowing is an explicit argument: treating the first renewal as "checkpoint chosen" would let an early
keepalive release packs that the export still needs.

**Trust.** The primary checks that ids and byte counts are consistent, but reads no imported page. An importer can write
to the bucket anyway. A wrong live-byte count for an imported pack is clamped instead of asserted, since a record that
crashes the checkpointer would crash every later primary too.
