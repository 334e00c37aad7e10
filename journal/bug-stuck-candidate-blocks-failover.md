# A candidate that could not read the log blocked failover

**Found by** an independent tester (a model) of the core.

**Symptom.** A restarted primary claimed the term and met a damaged segment. A promotable follower that had applied that segment did not
take over in 60 s.

**Cause.** The candidate sent healthy heartbeats while it retried.

**Fix.** A candidate reads the log to its end before it claims. A failed read after the claim is reported as a pending seal, so the rule for
a primary that cannot write replaces it.

**Test.** `test_follower_that_applied_a_damaged_segment_takes_over_from_a_restarted_primary` in `tests/faults/test_log_damage.py`.
