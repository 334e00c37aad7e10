# `PROMOTE` replied `OK` on a primary that had been replaced

**Found by** an independent tester (a model) that checked clients' histories.

**Symptom.** A partitioned primary that had a successor replied `OK`, and became a follower when the partition ended. Without a fault, a switchover and an immediate switch back got two `OK`s and left the second node as the primary.

**Cause.** `RoleDriver::promote()` succeeded whenever the node still had a primary's components, even while it was suspended or resigning.

**Fix.** A primary replies `OK` only while it leads, and after a proof of its term that began after the request, as for a `LATEST` read. If it finds a successor instead, the request stays pending and it takes over. A stopping node refuses.

**Cost.** `PROMOTE` on the primary takes one proof. Without log nodes, it fails after 30 s in a store outage.

**Test.** `tests/faults/test_promotion_of_replaced_primary.py`.
