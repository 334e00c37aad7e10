# A repeated claim does not suspend the primary's writes (open)

**Found by** two independent testers (models) of the core.

**Symptom.** On a store that took 3.2 s for some requests, `PROMOTE` made a write `INDETERMINATE`. With 150 ms more for each request, SIGTERM of the primary failed routed writes in 1 of 4 runs.

**Cause.** If its claim loses to a checkpoint, the candidate repeats its whole preparation. It does not ask again for the suspension of writes, which can end meanwhile.

**No fix was attempted.**

**Test.** `tests/faults/test_switchover_after_lost_claim.py`, an expected failure.
