# Sentinel clients that read first never left a replaced primary

**Symptom.** After a primary had lost the store and was replaced, redis-py and ioredis got `STALE` from it for every `GET`, until they sent a write. Found by an independent tester (a model) of the client libraries.

**Cause.** These libraries search for the primary only after `READONLY` or a disconnection, and only writes got either.

**Fix.** A primary that may have been replaced closes a direct connection after `STALE` for a string command, once it has answered the requests that it has received.
A first version did so for reads of rows too. But in an outage of the store, their connection still serves plain reads, and a new one cannot pass the first-read barrier.

**Cost.** That also happens from 7.5 s into an outage of the store, as `READONLY` does.

**Readers of rows** are disconnected once a follower has reported a successor, which no outage of the store causes. Snapshots and routers' streams stay.

**Limit.** A primary that reaches neither the store nor another node gets no such report, so a reader of rows has to reconnect after `STALE` itself. A follower that is cut off still offers itself as a replica. It cannot tell that from an outage of the store, in which it serves plain reads, and clients would then find no node at all.

**Test.** `test_replaced_primary_closes_the_connection_of_a_reader` in tests/faults/test_reconnection_after_refusal.py.
