# Feed consumers stayed on a router whose zone was cut off

**Symptom.** With two routers, some consumers of the Python client got neither changes nor errors for as long as the partition lasted. Found by an independent tester (a model).

**Cause.** The client leaves a server by its `staleness_ms`, which a router did not report. A router ranks its nodes only against each other, so it looked healthy.

**Fix.** The router's `INFO` has the `staleness_ms` of its freshest node. Failing `/readyz` was rejected: in an outage of the store, a load balancer would remove all routers, although they serve plain reads.

**Test.** `test_router_reports_the_staleness_of_its_freshest_node` in tests/faults/test_reconnection_after_refusal.py.
