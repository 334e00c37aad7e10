# A primary whose GETs fail only for the log commits nothing and is not replaced

**Found by** an independent tester (a model) of the takeover.

**Symptom.** With the primary's GETs under `log/` reset, and its PUTs and GETs of the root working, no write committed in 20 s, and a
healthy promotable follower did not take over. Version 0.3.0 commits.

**Cause.** Before each commit, `LogWriter` repeats the GET of the successor's first slot until the store answers. `get_oldest_write()`
reports only segments that are not stored yet, so the heartbeats show no pending write.

**Fix.** None yet. The repetition stays, because taking an error for an absence let a deposed primary acknowledge a lost write. Reporting
unconfirmed segments in the heartbeat has not been tried.

**Test.** `tests/faults/test_unreadable_log.py` is expected to fail.
