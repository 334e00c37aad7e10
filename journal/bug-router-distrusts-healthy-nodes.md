# The router did not trust healthy nodes

**Found by.** Three independent testers (models).

**Symptom.** A cache-only node blocked a restarted follower, and a follower without the store blocked a restarted primary, both
without end. A router that had never reached the primary used only one follower.

**Cause.** Every running trusted process blocked a new chain of trust, even one that could not extend the old chain. Two followers
were linked only through a primary that had answered the router.

**Fix.** Only a process that serves reads blocks a new chain, and against a higher term only while it has had a proof of freshness
in the last 30 s. A primary that a trusted follower has verified links its other followers.

A first attempt let a cache-only seed restart the chain at each report. Only a process that serves reads may now displace one that does.

That left an outage of 30 s. Once the trusted primary is known to have ended, a follower that itself reports a staleness of 3 s no longer blocks a primary of a
higher term.

A follower that reached the store but not the restarted primary still blocked it without end, as a fourth tester found. Nodes now report the random
number with which the term's primary has claimed the root. A primary whose claim a trusted process has read is linked by that.

A router whose seeds had all been retired served nothing after a restart of all nodes. A first attempt let the chain start at any address at which a trusted
process had served reads. It failed the durability check of the simulation, in which a duplicate can reuse a node's address, and was undone. Nodes now report
a hash of `--store`, and the chain can start at such an address only if that is unchanged. The simulation's nodes report none.

**Cost.** A duplicate with the same database id is trusted in that situation too, if it takes a seed's address, or both the address and the store URL of another node. Without the store, the router
cannot distinguish it from a restarted node. A silent follower still blocks a new chain for 30 s. Nodes of 0.3.0 report neither value.

**Test.** `test_uses_a_restarted_primary_while_the_only_follower_has_lost_the_store`, `test_follows_a_restart_of_all_nodes_after_its_seeds_are_retired`,
`test_uses_a_restarted_primary_that_the_only_follower_cannot_reach`, `TrustsThePrimaryWhoseClaimAFollowerHasRead`, `ClaimInTheRootOfADuplicateLinksNoPrimary`,
`WithoutSeedsTrustStartsOnlyAtAnAddressWithItsFormerStore`,
`NodeThatServesNoReadsDoesNotBlockARestartedSeed`, `OnlyAFollowerWithTheStoreBlocksARestartedPrimary`,
`LinksFollowersThroughAnUnreachablePrimary`.
