# A slow follower kept its share of string reads

**Symptom.** With a delay of 200 ms on the path to one of two followers, 11% of the `GET`s stayed that slow, and its weight stayed at 1. Found by an independent tester (a model) of the router.

**Cause.** Every string read waits for a proof of freshness. Such a read never lowered a weight, since the store or the primary delays the proofs of all nodes alike.

**Fix.** A late one lowers its node's weight if another node of the same rank has answered one in time meanwhile. Counting all late ones would have lowered every weight in each failover, by amounts that differ by chance.

**Tests.** `FollowerWithSlowProofsIsAvoided` and `SlowProofsOfAllFollowersLowerNoWeight` in tests/router/session/balancing_test.cc.
