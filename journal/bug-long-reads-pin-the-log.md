# Long counts took a follower with 512 MiB to 1.6 GiB

**Found by** an independent tester (a model) of the engine.

**Symptom.** 30 counts of a cold table started 0.5 s apart, while another table was updated. The follower reached 1,658 MiB, and its cache fell to the minimum.

**Cause.** A pending read pinned its snapshot, with the log of all tables, and only `SNAPSHOT.BEGIN` registered with the `SnapshotBudget`. So did reads that waited for memory or for a
slow store, and a read inside a snapshot that had expired.

**Fix.** Each thread's `ReadPins` adds a pin to the budget once it has outlived an adoption, and revokes it when the budget expires it, even while its read waits. The read starts again on the
current snapshot, and is refused the second time.

The budget alone would let one tenant's bulk update fail another's counts. A long scan therefore moves to a `TableOverlayCopy`: the same snapshot with only the rows of its range, in up to 2 MiB of
client memory. Larger copies were rejected, since many scans share one pin but not one copy.

**Cost.** The same load peaks at 778 MiB (one run). A point read from memory is unchanged; a pending one tests its pin after each wait. Long scans of a table with over 2 MiB of
recent rows can be refused while the budget is exceeded, and pending reads can expire clients' snapshots sooner, but never those of the newest checkpoint that has any.

About two thirds of these 30 counts of one tenant time out while they wait for client memory: 23 before the fix and 20 after it, in one run each (`tests/known_issues/test_concurrent_long_counts_time_out.py`).

**Tests.** `SessionLongRead`, `SessionLongScan`, and with `--long` `test_long_count_memory.py`.
