# A primary that could not confirm its segments was never replaced

**Found by** an independent tester (a model) of the core.

**Symptom.** A primary lost `s3:ListBucket`, so GETs of absent keys got 403. With a history, no write committed and no follower took over.

**Cause.** A commit requires a 404 for the successor's segment. Heartbeats reported only segments with an incomplete PUT, and the history's successful GETs in `log/` cleared the record of failed reads.

**Fix.** A segment counts as pending until its term is confirmed. The rule for a primary that cannot write then applies.

**Test.** `test_primary_without_list_bucket_is_replaced` in `tests/faults/test_primary_without_list_bucket.py`.
