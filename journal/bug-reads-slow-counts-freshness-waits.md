# Pipelined LATEST reads raised reads_slow

**Found by** an independent tester (a model) of the server.

**Symptom.** A healthy follower reported that 100% of its reads took over 5 ms.

**Cause.** The reads behind one that waited for freshness were timed from their arrival.

**Fix.** They are timed from the end of that wait.

**Cost.** `fstore_read_duration_seconds{path="fast"}` omits that wait too.

**Test.** `test_reads_behind_a_wait_for_freshness_are_not_slow`.
