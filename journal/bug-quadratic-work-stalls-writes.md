# Three kinds of write within the limits stalled the control thread

**Found by** independent testers (models) of the storage engine, the limits and the guarantees.

**Symptom.** A transaction on a million tables stalled all writes for 10 s. A restore that dropped two million tables, or 16,000 leases that expired together, deposed one primary after another.

**Cause.** The memtable had a fixed number of hash buckets. The other tables of a restored prefix were dropped in one step, and counted as one operation. Each change of a lease copied all leases, and all expiries were submitted at once.

**Fix.**

- The memtable's hash table grows, by publishing a copy.
- Those tables are dropped in slices, while their prefix is locked against schema changes. Over 256 MiB of drops are refused, because nothing else bounded their log segment.
- A transaction or a segment copies the leases once, and leases expire in transactions of many.

**Cost.** Schema changes under a prefix wait while its restore is validated.

**Tests.** `LinearCostTest.MemtableFindsTableInConstantTime` and `SegmentCopiesTheLeasesOnce`, `SimultaneousExpiryTest`, and `TransactionPreparationTest.DropsTheOtherTablesOfAPrefixInSlices`.
The simulation's checker now accepts a record that ends several leases, if each was due.
