# A second damaged table blocked the purge of the first

**Found by** the review of [the recount](bug-damaged-page-blocks-copy-and-purge.md).

**Symptom.** If two tables had an unreadable interior page, dropping one freed none of its packs, and `fstore purge` failed.

**Cause.** The recount stopped at the first unreadable page of a remaining table.

**Fix.** It skips up to 64 such pages, and then reads the directory of each pack with live bytes that it has not reached. They are the dropped tables' if it has reached all of the pack's
pages of the damaged tables, and the damaged tables' if the pack has no page of a dropped one. Any other pack, or an unreadable directory, discards the whole result, which thus stays exact. A pack
whose unreached bytes are only the known roots of dropped subtrees needs no directory.

**Rejected.** Releasing only the unambiguous packs: if the dropped table's page becomes readable again, its release subtracts the same bytes twice.

**Cost.** Only with a damaged remaining table: a second walk, and one GET for each such pack. Garbage is not deleted meanwhile.

**Open.** If a pack has pages of both tables, a purge has to delete it. The remaining table's pages cannot move, because the references to them are in the unreadable page, and they
are needed again once that page is restored. So no purge can succeed without destroying rows that nobody has deleted.
Storing the pack again with zeros for the dropped pages would keep those references valid. But copies, standbys and disk caches rely on a name never denoting other content, and would keep the old bytes while the purge reports success.

**Tests.** The last two of `tests/faults/test_damaged_packs.py`, and `DamagedPackTest.Recount*`.

With the fix reverted, `RecountKeepsThePagesBelowAnUndeliverablePageOfARemainingTable` fails. `RecountReleasesNothingIfTwoDamagedTablesShareAPack` passes, since the old code released nothing either.
It fails if the check of `has_dropped_table` is disabled.
