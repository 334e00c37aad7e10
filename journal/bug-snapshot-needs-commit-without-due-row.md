# A fresh snapshot needed a commit although no row was due

**Found by** an independent tester (a model) of [the fix for expired rows](bug-fresh-read-returns-expired-row.md). It was a regression.

**Symptom.** Once a database had had any deadline, `SNAPSHOT.BEGIN LATEST` and `MAXSTALE` waited for a commit, and got `STALE` without a primary.

**Cause.** The read assumed that some row expires right after the log time, since a snapshot did not know its deadlines.

| Option | Verdict |
| --- | --- |
| The read visits every table | It costs a reader thread O(tables) for each `SNAPSHOT.BEGIN`. Rejected. |
| The primary sends the bound of its `DeadlineTracker` with each proof | That bound omits swept rows, but the refusals occur without a primary. Not built. |
| **Each snapshot has a lower bound** | Chosen |

**Fix.** A memtable keeps the earliest deadline of its rows and imports in an atomic. An adoption lowers the checkpoint's bound by the changed tables. Only if that bound has passed does it visit all handles,
and it stops at the first that has an expired deadline. The locked step copies one number.

**Cost.** While rows expire, an adoption's first phase reads up to one handle for each table.

**Still open.** A tree's deadline includes rows that a newer run has deleted or overwritten. Until they are merged, the bound is the log time, as before. Removing them needs the sweep's result in the catalog, which is a
new stored field. The expected failure is `tests/known_issues/test_snapshot_is_refused_without_due_row.py`.

**Tests.** `test_follower_without_primary_begins_a_snapshot_until_a_row_is_due` and `test_snapshot_sees_the_deadlines_of_checkpointed_and_imported_rows` in tests/faults/test_overdue_rows.py.
