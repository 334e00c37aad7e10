# Reads that were pipelined behind a write raised reads_slow

**Found by** an independent tester (a model) of earlier fixes.

**Symptom.** With pipelines of `ROW.PUT` and `ROW.GET`, a healthy primary reported that 100% of its reads took over 5 ms.

**Cause.** A read waits for its connection's earlier writes, and was timed from its arrival.

**Fix.** It is timed from the reply to the last of these writes.

**Cost.** `fstore_read_duration_seconds{path="fast"}` omits that wait too.

**Test.** `test_reads_behind_a_write_are_not_slow`.
