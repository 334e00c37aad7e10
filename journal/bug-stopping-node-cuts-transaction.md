# A stopping primary cut off a transaction in transfer

**Found by** an independent tester (a model) of the router.

**Symptom.** SIGTERM made a routed transaction of 60 MiB `INDETERMINATE`.

**Cause.** The node stopped receiving at once, also inside a request or `MULTI`.

**Fix.** It receives that request or transaction to its end, and refuses it, so the router can repeat it.

**Cost.** An open `MULTI` delays the exit by up to 2 s. A transfer that takes longer is still cut off.

**Test.** `test_a_stopping_node_answers_the_transaction_that_it_is_receiving`.
