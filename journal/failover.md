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

## A primary that can read but not write

Revoked rights, or a path that drops large packets, left a primary whose heartbeats reported a healthy store while every
write timed out. The objection above to the age of the oldest PUT was that it compared PUTs with GETs. The follower now
makes a PUT of its own, only while the primary reports a log write that is a timeout old.

| Choice | Alternative | Reason |
| --- | --- | --- |
| The probe has the size of the stalled object | A few bytes | A nearly full store accepts small objects, and every successor would stall too |
| Its key is in the log of term 0 | One fixed key at the top level | It shares the log's prefix, and so its access rules and throttling. An overwrite can succeed where a new object fails. The collector already deletes such keys. |
| Probes must succeed for two timeouts, each within one | One success | A store that recovers for the follower first, or is slow for all, causes no takeover |
| The primary reports its seal too | Segments only | A candidate that claimed the root and then lost its rights sent heartbeats forever |
| A follower decides | The primary resigns by itself | It cannot tell its own fault from the store's, and a resignation needs no successor to exist |

The takeover comes four timeouts after the write stalls.

## A primary that can write the log but not checkpoints

It reports its oldest pending upload, and the follower probes with a pack or a manifest of that size in term 0.

| Choice | Alternative | Reason |
| --- | --- | --- |
| The primary reports a stalled upload | The follower watches the checkpoint's age | A takeover would restart a checkpoint that is merely large |
| Any successful upload, or a reply that the store is full, resets the stall | The age of the oldest PUT | A slow link or a quota is no reason to change the primary |
| The wait doubles with each term that has no checkpoint | A backoff in each node | The root already has that count. If only probes can be written, ten minutes see five takeovers |

A primary that can write packs but cannot read the runs that it must absorb is not replaced.

## A follower that answered `UNAVAILABLE`

A fault test failed once under AddressSanitizer: a deposed primary reported `role:follower` but refused a write with
`UNAVAILABLE` instead of `READONLY`. It had met the seal, and its newest root still named itself. The test was right, so
such a write now waits up to a second for the next root, and the reply names the successor.

## Keepalives without end

In seed 31699 of the simulation, a candidate lost the root update to the delayed claim of its own earlier process, and then took over.
Having lost a term, it wrote keepalives until its predecessor subscribed, and that was itself. An idle database got a checkpoint every
failover timeout. A primary that succeeds itself now writes none.
