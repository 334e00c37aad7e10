# A follower's own proof accepted the old generation of an overlap

**Symptom.** A `LATEST` read returned a row that the next primary had already replaced. It needs a takeover during an [overlap](generation-overlap.md), after the root names the new generation
but before the old primary knows that, and a follower that still reaches the old primary and two old members but not the store.

**Cause.** The successor seals only the generation that the root names. The primary's own proof therefore asks both generations. The [parallel proof](parallel-proofs.md) was built at the same time,
and its reply named the old generation alone, whose members still reported it as open.

**How it was found.** By comparing the code with the model, rule by rule. The model was right: removing `overlap_probes_new` yields this counterexample. The simulation's seeds had not met it.

**Fix.** During an overlap the primary answers a `PositionRequest` like an ordinary probe. Proofs then take two round trips for about 150 ms.

**Test.** `QuorumLogTest.OldGenerationOfAnOverlapProvesNothingToAFollower`.
