# Deciding when to take over

**Problem.** Fencing makes any takeover safe, but each one costs about a second of writes. The detector must be quick
after a crash and quiet under a slow store or a partial partition.

| Signal | Failure mode | Treatment |
| --- | --- | --- |
| Replies to freshness probes | They need a GET of the root, so a slow store looks like a dead primary, for every successor too | Separate heartbeats that never touch the store, sent by candidates as well |
| Heartbeats alone | A follower cut off from a working primary deposes it; the old primary then does the same | Progress of the log or the root counts as a sign of life |
| The same, on an idle database | There is no progress to see | A deposed node doubles its timeout until it has heard from a successor |
| A follower that was paused | It wakes up to a long silence | A gap between its own checks restarts the timeout |
| A primary that answers but has lost the store | Heartbeats continue, and writes never resume | Heartbeats carry the time since the last root read; a follower whose own reads work takes over after three timeouts |

The age of the oldest log PUT was the first candidate for the last row. It compares the primary's PUTs with the
follower's GETs, so a store with slow PUTs would cause a takeover in every term. Both sides now measure GETs.

A lease in the root, renewed by PUT, was rejected: it costs PUTs on an idle database and again ties liveness to the
store's latency.

## A deadlock found on paper

Followers stop applying the log when their overlay passes twice the primary's limit. One 64 MiB transaction of tiny
rows can exceed that by itself. If the primary then dies, no checkpoint covers it, no node can reach the end of the log,
and no node can take over. The limit therefore applies only while a newer checkpoint exists to be adopted.
