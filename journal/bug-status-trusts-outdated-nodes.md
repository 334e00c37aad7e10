# Under a primary of 0.3.0, `fstore status` reported a removed node permanently

**Found by** an independent tester (a model) who reviewed the changes since 0.3.0.

**Symptom.** After a rollback of the primary, the status stayed `degraded` beyond the 5 minutes.

**Cause.** The tool used the object `nodes` under any primary, but earlier releases do not update it.

**Fix.** The tool ignores the object under a primary of 0.3.0 or earlier.

**Cost.** Under such a primary, it omits the nodes that failed before the failover, as in 0.3.0.

**Test.** `test_status_ignores_the_stored_nodes_under_a_released_primary`.
