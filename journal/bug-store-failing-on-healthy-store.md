# `store_failing` was raised on a healthy store

**Found by** an independent tester (a model) of the server.

**Symptom.** A follower reported it after a write of a million rows.

**Cause.** The tailer reported its wait for an adoption as a store error.

**Fix.** It only waits.

**Test.** `test_follower_that_waits_for_an_adoption_reports_no_store_error` in `tests/faults/test_lasting_outages.py`.
