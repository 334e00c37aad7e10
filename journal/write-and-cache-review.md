# Review of the write path and the memory cache

A model that wrote none of this code read the changes since 20042d8 to the sequencer, the checkpointer, log application and
the memory cache, and then ran clients of its own against real processes. It found no wrong answer, lost or reordered write,
deleted live object or use-after-free. It reproduced three defects; each has a test.

| Defect | Effect | Fix | Test |
| --- | --- | --- | --- |
| A batch may hold only the first part of a sparse pack that compresses over 16 times. If that part had no live page, a checkpointer on a full store concluded that nothing could be reclaimed. It abandoned its checkpoint again, and restarted with the same part. | Writes stayed refused: 12 abandoned checkpoints in 30 retention times, and none published | Rewriting goes on until a batch completes a pack. Going on while any remainder exists was rejected on paper: many unmovable packs could then hold up the log. | `RewritingContinuesAfterABatchWithoutLivePages` |
| A peer's request may name any key. That of a compressed row was decoded as a compact index. | The node aborted | A row is never pinned as a page. | `RowIsNeverPinnedAsAPage` |
| Verification accepts a leaf with a filter, which no writer produces. Its compression assumed that there is none. | The node aborted when it decoded the leaf | Such a leaf stays plain. | `LeafWithAFilterStaysPlain` |

The simulation is unlikely to find the first: of 6,000 seeds, 21 reached a partial batch and 29 an abandoned checkpoint.

## Runs without a finding

The clients compare every reply with a model in Python. They are not kept, since the simulation and the audit make the same checks.

| Subject | Workload | Result |
| --- | --- | --- |
| Transactions in slices | 8 pipelining clients: increments, conditions, renames, swaps and truncations, some with thousands of commands. `PROMOTE` every 3 s. Release, ASan and TSan builds. | 22,365 results, about 840 of large transactions, equal a replay by position. 43 promotions left no write indeterminate. |
| Compressed entries, `ROW.COUNT`, `KEYSONLY` | Decimal, binary and long keys, and keys that are prefixes of others; values around 2 and 32 KiB; 16 or 32 MiB of memory with disk caches; writes and snapshots meanwhile. The same builds. | 781,800 reads equal the model, with 4.7 million hits on compressed entries on the follower. |
| Collection | 3.3 GiB of overwrites that compress very well, keys of 4,000 bytes, a retention of 3 s, 11 kills of the primary | Every row is right on both nodes, and `inspect --verify` passes. |
| The largest transactions | A million puts, increments, creations or drops; profile `s3`, on a saturated machine | No takeover. Another tenant's writes waited at most 0.92 s. |
| Starvation by overlay shares | Values of 12 MB beside four bursts, with slow checkpoints | All commit within 2.6 s; 2.7 s on 20042d8. |

Wrong guesses:

- A follower reads no heartbeat while it applies a segment in slices, so it might take over. It cannot: a takeover needs a
  proof of freshness, and that needs the segment.
- Background threads might probe a shard of the hash table while it is resized. Every lookup is in a read section or under the mutex.
- Reader threads of an ASan build spun in `FairQueue`. The tree had been rebased over a change of that class during the build.
  A build of one commit passed.

Known and left:

- `ROW.COUNT` keeps one snapshot for as long as it takes: 21 to 24 s for 400 MB from the store, on profile `s3`. With `MAXSTALE 1000` it
  ran twice and got `STALE` after 44 s. Past the retention, it got `UNAVAILABLE` for a truncated table. The command reference now says so.
- Rows of all users share one compression dictionary. Only memory statistics and timing could reveal how well a row compresses.

## Changes to existing fault tests

Restored:

| Test | What it had lost |
| --- | --- |
| `BoundsSegmentsInFlightWhileStoreIsStalled` | The bound on uncommitted bytes moved to the sequencer without a test. It is now `StalledLogBoundsTheUncommittedRecords`. |
| `DamagedCopyOfAPeerIsRejectedAndRepaired` | It counted rows, and no longer compared their values. |
| `SingleCopiesMoveToNewMembersAndAwayFromAbsentOnes` | A coverage of 75 ± 8% had become anything below 90%. |
| `MissingHeartbeats*OnlyAfterAnnouncedTime` | It was deleted, but followers still honor the announcement of a 0.2.0 primary. |
| The audit of routers | Two of five client groups, including the bank transfers, went so that it fits on two cores. The long form has them again. |

Accepted:

| Change | Reason |
| --- | --- |
| The overload tests and the throttling probe of `test_large_tables.py` use larger writes. | Small writes now commit by design, which new tests assert. The time limits and error texts are unchanged. |
| The simulation's model compares normalized effects. | Sorting drops overwritten rows. A missing row, or one under a wrong table id, still differs. |
| The store auditor exempts `hot-sets/`. | They are replaced in place, as the one hot set was. |
| `ObjectsOfInterruptedCheckAreCollected` waits longer. | These objects are now kept for 30 s. The window is as narrow as before. |
| `MissInAnOpenTableTakesAtMostTwoRequests` has a smaller cache. | The bound is the same, and harder to meet. |
| The tests with a running 0.1.0 node are gone. | So is that feature. New tests show that such a primary is not trusted, and that its database opens. The upgrade test no longer switches the primary after raising the format; the simulation raises it under faults. |
| The tests of shedding in the store client, the fetcher and the peer server are gone. | Their queues moved to `FairQueue`. `StoreLimiterTest`, `DiskQueueTest` and new fetcher and peer tests cover stalls and refusals. |
| The readiness test withholds half of the packs, not one. | One pack no longer keeps a node unready, which a new test asserts. |
| `test_cache_directory.py` waits for the disk's byte count. | This is its setup, and the amount is the same. |
| The simulation draws increments, counts and key scans in place of some conditions and scans. | They take the same paths. Its list of required branches only grew, apart from two that were renamed. |
| The checkers exempt routed connections from the order per node and the simulation's write timeout, measure their `MAXSTALE` from the arrival, and let their indeterminate writes commit later. | Direct connections are checked as before. |
| The audit does not judge a planned switchover in which nothing commits for 2 s. | This is weaker: it also excuses a stall that the switchover itself causes. `SwitchoverTest` requires the takeover within 0.7 s of virtual time, with no exemption. |
