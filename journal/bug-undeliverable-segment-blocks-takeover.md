# One undeliverable segment blocked every takeover

**Found by** an independent tester (a model), as a regression of the [search for lost segments](bug-lost-segment-taken-for-log-end.md).

**Symptom.** The store answered 503 for one of the last 32 segments. No takeover completed, even by a follower that had applied it.

**Cause.** The search read the 32 slots before the end of the log, to find a seal among them, and failed if any GET failed.

**Fix.** The [listing](bug-false-not-found-ends-log.md) shows a seal by its size, so no applied segment is read again. It has no cost of its own.

**Test.** `test_follower_that_applied_an_undeliverable_segment_takes_over` in `tests/faults/test_log_damage.py`.
