# A late checkpoint made the next one later

**Found by** the [soak at the peak](peak-soak.md).

**Symptom.** Under 50,000 scattered updates a second on 16,000 tables, a primary whose CPUs were three quarters busy published a checkpoint every 3 to 8 s.

**Cause.** A checkpoint did every small merge into a base that was due, and those grow with its rows. It also gave its workers only 32 tables at a time, so each delayed wakeup stopped all threads.
A checkpoint that relocated a table waited for that table's compaction step, however long the step's thread was starved.

**Fix.** Workers take tables from one queue, and return them in batches. A checkpoint that is behind its pacing leaves merges to compactions. A step follows the relocations of its trees, so nothing waits for it.
[The measurements](slow-checkpoints.md) separate the causes.

**Cost.** Runs are rewritten in each second instead of every third, so followers copy about a quarter more bytes than from the slow primary.

**Tests.** `FlushQueueTest.*`, `CompactionTest.RelocationNeitherWaitsForAStepNorDiscardsIt`, and `bench/run.py checkpoint-rate`.
