# A follower that a purge had not reached wrote a purged key to the store again

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A follower without a disk was paused for over 5 minutes. The purge exited with 0, and the follower's next hot set had the purged key.

**Cause.** The primary no longer listed the node. The purge deleted its hot set, but the node still had its samples.

**Fix.** A node that finds its hot set deleted discards its samples.

**Cost.** A false "not found" also discards them, which only delays the next hot set.

**Limit.** A node that has not saved a hot set since its start cannot notice the purge.

**Test.** `PrewarmTest.NodeDiscardsItsSamplesOnceItsHotSetIsDeleted`.
