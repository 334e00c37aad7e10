# Large routed replies make the primary refuse writes

**Found by** an independent tester (a model) of the router.

**Symptom.** Twelve routed clients each wrote 15 MiB and read 60 MiB. Writes got `UNAVAILABLE` after waiting for memory. Sent directly, the load finished in 4 s.

**Probable cause.** At its memory limit, the router stops receiving the replies to reads that it has already sent. They occupy the primary's `--client-buffer-limit` until it evicts the connections.

**At first no fix was attempted.** The router does not know the size of a reply when it sends a read.

**Test.** `tests/integration/test_router_large_replies_starve_writes.py`.

**Fixed later.** The cause above was only half of it. A read of four rows counts as short, so it was late after a millisecond, and was hedged to the second follower and then to the primary. A hedge ends when
one reply is complete, which the router prevented by not receiving. So three nodes held each reply. The router now cancels a connection's hedges when it stops receiving for it.
