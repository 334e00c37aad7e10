# A primary whose GETs fail only for the log committed nothing and was not replaced

**Found by** an independent tester (a model) of the takeover.

**Symptom.** With the primary's GETs under `log/` reset, and its PUTs and GETs of the root working, no write committed in 20 s, and a
healthy promotable follower did not take over. Version 0.3.0 commits.

**Cause.** Before each commit, `LogWriter` repeats the GET of the successor's first slot until the store answers. `get_oldest_write()`
reports only segments that are not stored yet, so the heartbeats show no pending write.

A primary whose GETs failed only for `checkpoints/` or `packs/` was not replaced either: only its reads of the root were reported.

**Fix.** The S3 client records, for each top-level directory, the GET attempts that have failed since the last answer. The primary reports the last key and range
(`FailedRead`). A promotable follower reads the same bytes, and takes over if the primary still fails three failover timeouts after those probes began to succeed.
The repetition in `LogWriter` stays, because taking an error for an absence let a deposed primary acknowledge a lost write.

**Rejected.** Reporting unconfirmed segments as pending writes: followers read those segments from the store, and that progress resets the rule's timer.

**Cost.** Under three GETs a second from each promotable follower while a failure is reported. A follower of 0.3.0 does not get the message.

**Test.** `tests/faults/test_unreadable_log.py`, `test_primary_that_cannot_read_packs_is_replaced` in `tests/faults/test_lasting_outages.py`, and the
first two tests of `tests/faults/test_failing_reads.py`.
