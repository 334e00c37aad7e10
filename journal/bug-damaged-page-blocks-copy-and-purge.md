# A damaged page that no table used blocked copy and purge

**Found by** an independent tester (a model) of backups.

**Symptom.** After a table with a damaged interior page had been dropped, `fstore copy` and `fstore purge` still failed for all tables. So they did after one bit of a replaced page was damaged.

**Cause.** A dropped table is released by walking its interior pages, so the pages below an unreadable one, and their packs, stayed live for good. Rewriting a pack verified its garbage too, and gave up on the whole pack.

**Fix.** After three failed releases, `PackRecount` walks the remaining tables of one checkpoint instead, and releases the live bytes that they do not reference. That is exact, so it is harmless if the
cause was an outage. Any failed read discards the result. Rewriting skips a damaged page and moves the others; the pack stays only if that page is live.

Forgetting the subtree would have leaked its leaves, and hidden them from a purge. Rewriting every pack with pages of dropped tables cannot release a pack whose directory is lost.

**Cost.** A recount reads every interior page of the database once, and garbage is not deleted meanwhile.

**Later.** A recount could not finish while [a remaining table was damaged too](bug-second-damaged-table-blocks-purge.md).

**Tests.** `tests/faults/test_damaged_packs.py`, and `DamagedPackTest.DropReleases*` and `OutageOfPackReads*`. `DroppedTableWithUnreadableInteriorPageCausesNoIdleCheckpoints` asserted that the packs stay; it now has a second
damaged table, which keeps the recount from finishing. `PurgeTest.FailsIfADamagedPackCannotBeRewritten` damaged a garbage page, and now damages live ones too.
