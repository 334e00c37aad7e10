# Simulation

## The oracle

Two options: feed the clients' records to `src/history`, or derive the truth from the store. The history checker sees
only what clients saw, so it cannot know what a node *could* have served. An observer of the bucket knows the instant at
which each segment commits, which turns the first-read barrier and the log end at startup into exact checks. I chose the
observer. It also audits every root at the moment it is stored.

## Bugs

Seeds are those of the commit before each fix.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 597, 632, 939 (12 of 1,200) | No primary for 30 s and up to 1,230 terms; then up to 32 s more to seal them. | Two nodes with a pending `PROMOTE` each retried 25 ms after being superseded. | A `PROMOTE` that loses fails with `UNAVAILABLE`. |
| 1259, 617 | Up to 83 attempts and 189 s without a commit, on a slow store with isolated nodes. | The timeout doubled only after a deposition, and a candidate never got that far. | It doubles after any loss: at most 15 attempts and 60 s in the same 95 runs. |
| 20588, 64815, 78422, 89807 (4 of 100,000) | A follower never adopts the newest checkpoint. | It missed a segment that held only a cut, and freshness proofs compare positions. | Found by review at the same time (`protocol-review.md`). With that change alone the four seeds pass. |
| 54937 (1 of 100,000) | A follower stays in `LOADING`, restarting from one checkpoint after another. | A pause for the overlay limit was handled as a store error. The backoff reached 500 ms, checkpoints came every 420 ms, and the seed's tiny limit made even an empty overlay exceed it. | The tailer resumes as soon as there is room. The seed passes with that change alone. |

No seed lost an acknowledged write or returned wrong rows. With these fixes, seeds 0 to 99,999 all pass on 6a6c361.

## Where the simulation was wrong

- The first two bugs passed at first, because recovery had 90 s and takeovers were counted only after all requests had
  replies. Sorting the seeds by recovery time exposed them. Takeovers are now bounded from the end of the faults.
- It accepted `CONFLICT` from a deposed primary, since the answer was right at its position. Review found that; a failed
  write must now be judged on everything committed before it arrived.
- Seed 643 and others: replies of two connections at the same virtual instant were ordered by connection, which looked
  like a regressing `INFO`. They are now ordered by callback.
- Seed 266 and others: a starting node exits after 12 corrupt reads of the root, by design. The simulation restarts it.
- Seed 37 and others: it required an instant with no garbage at all, which never comes once a primary cuts an idle log
  regularly after a partition. Log and checkpoint objects released after the last write's checkpoint are now exempt.
- It has no check of memory bounds, and did not find that catching up from the store ignored the overlay limit.

## Mutations

`docs/testing.md` has the rates. With independent faults only, `log-end-at-start` failed 0 of 800 seeds. It needs
durable segments that the primary has not heard of, a restart, and a log that the restarted node cannot read, all at
once; one composite fault raised it to 25 of 1,000. `root-reread-after-sealing` needs a seal that lands in a collected
slot and a write before the next read of the root. Its composite fault raised the late seals from 1% to 3% of seeds, but
the failures only from 1 of 800 to 2 of 1,000, so the script runs 3,000 seeds by default.

`sealing` fails trivially, because seals also link the terms. `seal-stops-writer` keeps the link and removes the fence.

Of the session's final check, only the freshness part can fail. The position part is redundant today: a session
executes reads one at a time and after its pending writes, so its last position cannot move during a read.

On 128197a, with imports, exports and a full store among the faults, none of 100,000 seeds fails. Thirteen of the fifteen
mutations are caught within 500 seeds. `root-reread-after-sealing` and `failed-write-waits-for-commit` are not, and fail 12
and 32 of 12,000.

A write to the candidate 100 ms after its stalled request did not help `root-reread-after-sealing`: 0 of 3,000 seeds failed, although
60 had a late seal. In three of the four that I read, the seal landed after the faults and the clients had stopped. A scripted
phase after the faults, in a tenth of the seeds, gave 14 safety violations in 3,000. With it, on 58dc646, none of 100,000 seeds fails, and
3,000 seeds catch all fifteen mutations.

## The garbage check on an idle log

The exemption that followed seed 37 had no time bound, so the check could not fail for objects released after the last
write. It was also nearly unnecessary, because keepalive cuts had just been made to pause while the predecessor is
subscribed. With no exemption at all, 1 of 4,800 seeds failed (3021): the predecessor never returns, so the cuts go on by
design, and each one's objects are collected on time. The product leaves nothing behind.

The exemption now needs a predecessor that is down, and cuts that have outlasted the deletion of the first ones. It covers
an object for two retention periods. 3,000 seeds pass. With a mutation that never pauses the keepalives, 4 of 300 seeds
fail, against none before. `StoreAuditorTest` refuses the deletion of idle segments, and expects the check to fail.

## 100,000 seeds for 0.5.0

Seeds 0 to 14,999 ran on 027d0f8e, and the rest on c5e5fef1, which differs by one constant. That takes 17 minutes on 32 idle cores. Three failed:

| Seed | Failure | State |
| --- | --- | --- |
| 21057 | [A slow clock ends a lease early on a full store](bug-slow-clock-ends-lease-on-full-store.md) | Fixed |
| 86684 | The simulator crashed, because a fault chose among the objects of an empty prefix | Fixed; the seed passes |
| 93627 | A write timed out while one of three log nodes hung | The check was wrong: a second member's disk was smaller than the first batch, and its empty generation counted as trimmed. The members must now end at the same batch before the fault. |
