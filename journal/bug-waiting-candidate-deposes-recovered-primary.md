# A waiting candidate deposes an idle primary that has recovered

**Found by** a review (a model's) of the takeover.

**Symptom.** The primary lost the store for 7 s while the candidate's PUTs of the root failed. When those worked again, seconds after the primary's recovery, the candidate took over.

**Cause.** A claim is repeated until the root changes, and an idle primary does not change it.

**Fix.** Before its claim, and after each failed PUT of it, a candidate without a pending `PROMOTE` gives up if the primary sends heartbeats, reports no failure and is not stopping.

**Cost.** If the store applies such a PUT later, the term has no primary until the next failover.

**Rejected.** Cancelling the takeover from outside: its current PUT may well succeed, which leaves a term without a primary.

**Test.** `test_waiting_candidate_does_not_depose_a_recovered_primary` in `tests/faults/test_delayed_takeovers.py`.
