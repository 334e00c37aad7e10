# Busy clients kept all of a router's connections

**Found by.** An independent tester (a model) of the router.

**Symptom.** With 1,024 descriptors and 300 writers, other requests took seconds or failed. Expired snapshots kept their
connections too.

**Cause.** A free connection always went to the next waiter of its own account and node. The router did not know when a snapshot
expires.

**Fix.** In a full pool, it is replaced for a request that has waited 50 ms longer. `TOPOLOGY` reports the snapshot timeout, after
which the router closes that connection.

**Cost.** More new connections while the pool is full.

**Test.** `BusyClientsOfAFullPoolDoNotStarveOthers`, `test_expired_snapshot_releases_its_connection`.
