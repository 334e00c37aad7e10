# After a takeover, `stored-bytes` counts the rows of an unfinished merge twice

**Found by** an independent tester (a model) of the core, from the code. It is open.

**Symptom.** A primary was killed halfway through a merge of 39 MiB into a table that totals 117 MiB. After the restart, the tenant's puts got `UNAVAILABLE` at a limit of 122 MiB. Without the restart they succeed.

**Cause.** A merge leaves the rows that it has copied in their runs, and [only the primary's memory](bug-merge-backlog-stops-writes.md) has its progress. The refusals end with the repeated merge, which the limit forces: after 0.7 to 1.1 s in three runs of that case.

| Option, on paper | Why not |
| --- | --- |
| Store the progress in the catalog | It needs a new stored format. |
| Omit the runs of an overdue merge after a takeover | Each takeover would let a tenant exceed its limit by those runs. |
| Find the progress by comparing the runs with the older tree | Rows can also be equal by chance, so it is only an estimate. It needs page reads for each such table while that tenant's writes wait. |

**Test.** The expected failure is `tests/known_issues/test_takeover_counts_merged_rows_twice.py`.
