# The Python feed reported "caught up" beyond `max_staleness`

**Found by** an independent tester (a model) of the Python client.

**Symptom.** With `max_staleness=0.5`, `read_changes(wait=10)` returned an empty batch without a write that had been acknowledged 1.9 s earlier. The follower was cut off during the wait.

**Cause.** The client checked the bound only before the wait.

**Fix.** After a wait that ends at the cursor, a session with `max_staleness` checks again and reads without a wait.

**Cost.** Two more requests for each idle wait of such a session.

**Test.** `test_python_feed_checks_max_staleness_again_after_its_wait`.
