# Each takeover added a run to a table that was at its limit

**Found by** an independent tester (a model) of the core.

**Symptom.** With a `PROMOTE` every 5 s under a flood of six tables, no merge ended. The run count passed its limit of 40, and reached 49 after 100 s.

**Cause.** A new primary limits no table until its checkpointer has read the catalog. So each term accepted the write that had been waiting for each table.

**Fix.** Until then, a write waits if its table has 40 runs, or more backlog than a takeover tolerates. The same load stays at 41 runs.
Delaying all writes would lengthen every takeover by the read of the catalog, and so would a search of all tables.

**Cost.** Small writes to such a table also wait for the catalog. While takeovers keep every merge from ending, its large writes fail: 30 of 1,276 in that load, of which a router reported 29 as `INDETERMINATE`, since they had waited on several primaries.

**Limit.** The [reserve for small writes](bug-merges-of-one-tenant-stop-another.md) still lets the runs grow, by up to 512 KiB a second, for as long as no merge ends (`BacklogTest.KnownIssueSmallWritesAddRunsBeyondTheLimit`).

**Test.** `BacklogTest.FirstWritesOfRepeatedTakeoversLeaveTheRunCountBounded`.
