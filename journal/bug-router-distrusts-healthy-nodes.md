# The router did not trust healthy nodes

**Found by.** Three independent testers (models).

**Symptom.** A cache-only node blocked a restarted follower, and a follower without the store blocked a restarted primary, both
without end. A router that had never reached the primary used only one follower.

**Cause.** Every running trusted process blocked a new chain of trust, even one that could not extend the old chain. Two followers
were linked only through a primary that had answered the router.

**Fix.** Only a process that serves reads blocks a new chain, and against a higher term only while it has had a proof of freshness
in the last 30 s. A primary that a trusted follower has verified links its other followers.

A first attempt let a cache-only seed restart the chain at each report. Only a process that serves reads may now displace one that does.

**Cost.** With an isolated follower, the outage still lasts 30 s, as with a paused one.

**Test.** `NodeThatServesNoReadsDoesNotBlockARestartedSeed`, `OnlyAFollowerWithTheStoreBlocksARestartedPrimary`,
`LinksFollowersThroughAnUnreachablePrimary`.
