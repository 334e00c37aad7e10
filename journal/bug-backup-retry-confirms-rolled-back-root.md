# The retry of the root's backup let a paused primary delete from a rolled-back store

**Found by** an independent tester (a model) of the [retry](bug-failed-root-backup-is-not-retried.md), which caused it.

**Symptom.** The store refused the backup, the primary was paused during slow reads of the root, and the store was rolled back. The primary then wrote a newer
backup, and in 7 of 13 runs deleted a live pack.

**Cause.** Two consecutive slow reads count as the store's latency, which extends a confirmation. The retry and the deletions read concurrently, so one pause made two reads slow.

**Fix.** The collector has one read of the root in flight.

**Test.** `tests/faults/test_root_backup_retry_after_pause.py`, the tester's script, failed in 2 of 3 runs without the fix, and in none of 18 with it.
