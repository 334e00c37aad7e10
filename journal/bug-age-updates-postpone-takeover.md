# A short history window postpones a takeover (open)

**Found by** two independent testers (models) of the core.

**Symptom.** With a window of 24 s, a primary that could not write its log, or reached only the store, was replaced after 25 to 28 s. With the default window it took 5 s.

**Cause.** `FailureDetector` counts each new version of the root as progress. With a short window, the primary stores the history's ages more often than the detector's timeout.

**No fix was attempted.** The detector could count only a new term or checkpoint.

**Test.** `tests/faults/test_failover_with_short_history.py`, an expected failure.
