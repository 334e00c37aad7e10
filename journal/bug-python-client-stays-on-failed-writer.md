# The Python client kept writing to a refusing router or a replaced primary

**Found by** an independent tester (a model) of the clients and one of the router.

**Symptom.** With two routers, all writes failed while the last one listed had no primary. With nodes, writes went to a replaced primary
that had lost the store, and were indeterminate after 10 s.

**Cause.** A refused write recorded no failure, so each round chose the same address. And the client took the first node that reported
`role:primary`.

**Fix.** A refusal counts as a failure, failed addresses take turns, and a working one is kept. A primary whose `staleness_ms` exceeds 1.5 s
is used only if no other node leads to another. Comparing terms was rejected: it would ask every node before the first write, and a paused
follower would delay that.

**Test.** `test_write_moves_on_from_a_router_that_reaches_no_primary` and `test_write_avoids_a_replaced_primary_that_has_lost_the_store` in
`tests/integration/test_python_client_routing.py`.
