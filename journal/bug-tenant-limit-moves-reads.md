# One tenant's limit moved the Python client's other reads to the primary

**Found by** an independent tester (a model) of the clients.

**Symptom.** With one tenant over its `reads` limit and two ready followers, the primary served a fifth of all reads.

**Cause.** The client repeated the refused read on another node, and then avoided the refusing follower for all tenants.

**Fix.** `UNAVAILABLE tenant ...` only ends the round, and records no failure.

**Test.** `test_limit_of_a_tenant_moves_no_read_to_the_primary` in `tests/integration/test_python_client_routing.py`.
