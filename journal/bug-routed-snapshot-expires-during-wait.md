# A routed snapshot expired while a read waited for the store

**Found by** an independent tester (a model) of the router.

**Symptom.** In a store outage of 29 s, a snapshot's `ROW.GET` with `LATEST WAIT 45000` got `EXPIRED` from a router, and its row from a node.

**Cause.** The attempts of such a read double in length. One of 16 s exceeded the 10 s after which the router takes a silent connection for lost.

**Fix.** That timeout begins after the attempt's `WAIT`.

**Test.** `RouterTimingTest.SnapshotDoesNotExpireWhileAnAttemptWaits` fails without the fix. The tester's script passes with it.
