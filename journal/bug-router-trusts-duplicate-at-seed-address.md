# The router trusted a duplicate at a seed's address

**Symptom.** After all nodes had ended, a duplicate with the same bucket and prefix in another store took a seed's address. The router served its rows, which lacked acknowledged writes.
It was recorded as the cost of [an earlier fix](bug-router-distrusts-healthy-nodes.md).

**Cause.** A chain of trust could start again at any seed with the database's id and no lower term. Only the other addresses had to keep their `--store`.

**Fix.** Once a chain has had a primary, a new one starts only at a process whose `--store` a trusted process has had. A new URL is learned when a trusted node proves that it names the same store, so a change node by node needs nothing.

**Cost.** If `--store` changes on all nodes at once, the router has to be restarted, and its log says so.

**Limit.** A duplicate under the same URL, and any duplicate that a starting router finds, are still trusted. Such a node reports exactly what a restarted one would, and the router has no access to the store and no durable state.

**Test.** `test_refuses_a_duplicate_that_replaces_its_only_seed` in tests/integration/test_router_identity.py.
