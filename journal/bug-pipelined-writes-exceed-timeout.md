# Writes between reads exceeded the write timeout

**Found by** an independent tester (a model) of the clients.

**Symptom.** In a store outage, a pipeline's writes were answered after 9.5, 19 and 28.5 s. go-redis 5 then pooled the connection, and returned a late
reply to another command.

**Cause.** A read waits for the earlier writes, and the next write for that read. Its timeout began only then.

**Fix.** The time that a write has spent behind failed writes of its connection counts toward its timeout, as for reads.

**Rejected.** Counting from the arrival would fail every healthy pipeline that takes over 10 s.

**Cost.** The writes behind one that has timed out get `UNAVAILABLE`, even if the store has just recovered. Time in the socket's buffer, beyond the 64
KiB that a waiting connection receives, is still not counted.

**Test.** `test_writes_between_reads_share_one_timeout`, `test_a_pipeline_of_successful_writes_may_outlast_the_timeout`.
