# Each slice of a scan walked all newer memtable rows

**Found by** an independent tester (a model) of the storage engine.

**Symptom.** A count of 0.2 s took 40 s and expired, after another client had appended 500,000 rows behind its snapshot.

**Cause.** Each slice builds new cursors, and a memtable's cursor skipped all rows above its position at once, without a budget and beyond the range. It also walked all newer versions of the row at which it stopped.

**Fix.** The cursor stops at a newer row with only its key. The scan resolves that row when the merge reaches it, and charges it like any other. Keeping cursors between slices would not have helped a sequence of short scans.

**Cost.** A scan may need more slices.

**Tests.** `LinearCostTest.ScanPassesEachNewerRowAndVersionOnce`.
