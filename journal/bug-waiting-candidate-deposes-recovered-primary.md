# A waiting candidate deposes an idle primary that has recovered

**Found by** a review (a model's) of the takeover.

**Symptom.** The primary lost the store for 7 s while the candidate's PUTs of the root failed. When those worked again, 4 s after the primary's recovery, the candidate took over.

**Cause.** A claim is repeated until the root changes, and an idle primary does not change it.

**Rejected.** Cancelling the takeover from outside: its PUT may still succeed, which leaves a term without a primary.

**Test.** `test_waiting_candidate_does_not_depose_a_recovered_primary` in `tests/faults/test_delayed_takeovers.py`.
