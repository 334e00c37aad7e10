# A primary whose GETs failed was not replaced while clients wrote

**Found by** an independent tester (a model) of failover.

**Symptom.** With one write every 2 s, there was no takeover in 45 s.

**Cause.** Progress of the log reset the timer of the rule for failed reads.

**Fix.** That rule ignores the log's progress.

**Test.** `test_primary_without_read_access_is_replaced_while_a_client_writes` in `tests/faults/test_lasting_outages.py`.
