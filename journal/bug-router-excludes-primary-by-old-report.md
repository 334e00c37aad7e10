# The router's own AFTER failed a read with WAIT 0

**Found by** an independent tester (a model) of the router.

**Symptom.** In a healthy cluster, about one in 10,000 reads with `WAIT 0` that followed a write of their connection got `BEHIND`. The router of 0.3.0 served them.

**Cause.** A follower lacked the write's position, and only the primary had it. The router excluded the primary, whose latest report
preceded a checkpoint that the connection had seen.

**Fix.** If no other node has the position, the read is repeated regardless of the reported checkpoint. The checkpoint id of the reply is still checked before its delivery.

**Test.** `RouterCheckpointTest.OwnAfterFailsNoReadIfThePrimaryHasAdoptedTheCheckpointSinceItsReport` fails without the fix. The tester's script failed
in 2 of 4 runs before it, and in none of 4 after it.
