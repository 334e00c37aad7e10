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

**Open.** A router whose seeds have all been retired serves nothing after a restart of all nodes. An attempt let the chain start, while no seed reached the
database, at any address at which a trusted process had served reads. It passed the test, but failed the durability check of the simulation with routers,
in which a duplicate can reuse a node's address, and was undone. Without the store, the router gets the same reports from a restarted node and from a node of a duplicate:
a new node id, the same database id and a higher term. Only the operator's list of seeds separates them.

**Cost.** A duplicate with the same database id is trusted in that situation too, if it takes a seed's address. Without the store, the router
cannot distinguish it from a restarted node. A silent follower still blocks a new chain for 30 s.

**Test.** `test_uses_a_restarted_primary_while_the_only_follower_has_lost_the_store`, `test_follows_a_restart_of_all_nodes_after_its_seeds_are_retired` (expected to fail),
`NodeThatServesNoReadsDoesNotBlockARestartedSeed`, `OnlyAFollowerWithTheStoreBlocksARestartedPrimary`,
`LinksFollowersThroughAnUnreachablePrimary`.
