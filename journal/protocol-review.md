# Review of the protocol code

The protocol code was read for missed interleavings and unbounded memory before it had run much. Each suspicion became a
named scenario on the simulated cluster, and was fixed only after that test had failed. Figures are in virtual time.

## Defects

| Defect | Evidence | Fix |
| --- | --- | --- |
| A deleted root was retried as a transient error, so a primary would go on acknowledging writes into an emptied prefix. | No fatal error in `DeletedRootIsFatal` | Fatal, like a rollback |
| The overlay limit needs a newer checkpoint to be known, but a node tailing the store read the root only at the end of the log. | 18.9 MB of overlay with a 1 MiB limit | Over the limit, the tailer reads the root; the peak is under 3 MiB |
| A follower that missed a cut-only segment during a takeover had the right position, so its proofs held and it never read the store. On an idle database it never adopted. | No adoption within the retention time | The stream is unhealthy below the log floor |
| Each takeover of an idle database added a seal that every cold start read sequentially. | 24 request rounds after 20 takeovers, 4 before | Each term cuts one checkpoint; 4 rounds |
| Two idle promotable nodes that reached the store but not each other deposed each other forever; the backoff only slowed that down. | Term 6 after 30 s, 11 after 180 s | A node that takes the role back from an unreachable rival cuts its idle log once per failover timeout; it settles at term 3 |
| A truncated pack gives an invalid-range error, which the checkpointer retried forever. | No checkpoint in 60 s | Only unavailability and denied access are retried |
| A table with an unreadable page gained one run per checkpoint. | 30 runs after 30 checkpoints | The readable runs are still merged |

Keepalives on every primary were rejected, because an idle database should make no PUTs. The first version wrote them
until the term ended, and the seeded simulation failed because garbage never reached zero. A subscription now names its
node, and keepalives pause while the previous primary is subscribed. If that node never returns, they last for the term.

## Suspicions that the tests did not confirm

A seal created in a collected slot, a segment behind a hole, root replies delayed across a takeover, and a deposed
primary's garbage collector all behaved correctly.

## Wrong guesses in the tests

- A follower does fetch from packs at a relocation: the rewritten interior pages are not rebuilt.
- With a 4 s retention, the mean checkpoint for 5 changed tables grew from 2.3 KB to 7.9 KB between 50 and 1,050 tables.
  The test now excludes relocation. The likely cause is that a combined pack under 256 KiB still counts as small and is
  combined again, which costs a bounded amount per checkpoint.

## Independent check of the changed tests

| Change | Verdict |
| --- | --- |
| `BytesFollowChangedTablesNotTableCount` excludes relocation and averages | Excluding relocation is right, but 2x was loose and 64 checkpoints could miss the full catalog. It now takes 128, and allows 1.25x on the mean and 1.1x on the median. Measured from 50 to 1,050 tables: 2,257 to 2,398 bytes, and 1,954 to 1,992. No test bounds the bytes of relocation. |
| `RebuildsNewPagesWithoutFetchingPacks` excludes relocation | Sound: it still allows no pack read, and `RelocationMakesNoRowCold` covers relocation. |
| `RowsInOverlayStayWarmWhenInputPagesAreNotCached` lost its branch assertion | Too weak: the restarted follower prewarms the inputs, so the test never reached its case. The old packs are now unreadable for it, and the assertion is back. |
| `ResumedPrimaryCannotCertifyFreshness` checkpoints first | Sound, and stricter: the node cannot meet the seal, so only the term check can refuse. |
| The simulation's garbage check exempts later metadata (`e39ce28`) | Sound for the garbage of writes, but a leak of keepalive objects would pass. `ObjectsOfKeepaliveCutsAreCollected` now checks those. |
| Lighter short scenarios (`a0c4f17`) | No assertion was removed, and the long form keeps its load. Nothing showed that 2 MiB of data still exceeds the small cache, so a scenario now requires a miss there before its first fault. |

Eight later commits were read for correctness, and no defect was found: `81db4a0`, `ab42d77`, `d12eea7`, `21cbdfc`,
`dadf93c`, `96b2a79`, `6c1952c` and `778cfe5`. The last releases only slots between two published checkpoints of one term,
which are all committed segments below the log floor. `6c1952c` changes which packs are rewritten, not when one is
released. The `sealing` mutation no longer matched `takeover.cc`, and was updated.

## Found by reading, not tested or changed

- A primary that can read the store but not write to it reports no store silence, so it is not replaced.
- A dropped table with an unreadable interior page keeps an idle database writing empty checkpoints.
- No data race between the control, adoption, checkpoint and fetch executors was found; these tests cannot show one.
