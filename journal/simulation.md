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

[The table below](#how-often-each-mutation-is-caught) has the rates. With independent faults only, `log-end-at-start` failed 0 of 800 seeds. It needs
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

## Seeds for 0.6.0

The whole 100,000 were not run. About 21,800 seeds from 3,000 on ran before the simulated clocks changed, and one failed, [through a fault of the simulator](bug-simulator-drops-first-frames-of-link.md).
On 94316963, 16,044 seeds from 0 on passed. Two small fixes of the root's update and of the copier followed.

## How often each mutation is caught

| Mutation | Removes | Failing seeds of 3,000 | Main check |
| --- | --- | --- | --- |
| `term-in-root` | Writing the term into the root before sealing | 1,886 | `immutable-object` |
| `sealing` | The seal | 2,761 | `checkpoint` |
| `seal-stops-writer` | The condition that makes a segment's PUT fail on a seal | 194 | `immutable-object` |
| `root-reread-after-sealing` | The read of the root after the last seal | 27 | `acknowledged-write` |
| `permanent-seals` | Keeping seals forever | 13 | `acknowledged-write` |
| `floor-check` | The floor check after an empty slot | 470 | `first-read` |
| `log-end-at-start` | Finding the end of the log before serving | 36 | `log-end-at-start` |
| `barrier-covers-in-flight` | Segments in flight, from the first read's barrier | 458 | `first-read` |
| `term-verification` | Verifying the term before certifying freshness | 97 | `first-read` |
| `failed-write-waits-for-commit` | Holding a failed write's reply until a segment commits | 5 | `write-order` |
| `final-read-check` | The check of a read after its page fetches | 44 | `maxstale` |
| `adoption-rebase` | Rebasing the plan over schema changes | 349 | `dropped-handle` |
| `position-gap` | The gap in positions between terms | 53 of 500 | `reused-position` |
| `diverged-token` | Refusing a token inside a gap | 88 of 500 | `diverged-token` |
| `string-read-proofs` | The proofs of freshness from string reads | 182 of 500 | `session-order` |
| `earlier-clock` | The wall clock from the log time's lower bound | 19 of 500 | `log-time` |
| `later-clock` | The wall clock from the time that durations count from | 11 of 500 | `deadline` |
| `stored-position-gaps` | The gaps in the catalog | 27 of 500 | `diverged-token` |
| `deletion-after-fatal-error` | Stopping the collector after a fatal error | 5 of 500 | `deletion` |
| `deletion-expiry` | The expiry of DELETE requests | 8 of 500 | `lost-write` |
| `object-checksum` | Verifying objects | 9 of 500 | `lost-write` |
| `page-checksum` | Verifying pages | 4 of 500 | `lost-write` |
| `term-check-after-segment` | Reading the root before a segment commits | 7 of 500 | `lost-write` |
| `seal-implied-by-next-term` | Taking the next term's segment for a seal | 144 | `liveness` |
| `lost-tail` | Asking the nodes for lost segments | 5 of 500 | `lost-write` |
| `hole-in-log` | Taking later segments as evidence of a lost one | 14 of 500 | `lost-write` |
| `outdated-root` | Comparing the root with its backup | 42 | `liveness` |
| `root-succession` | Comparing the root with the one read before | 5 | `liveness` |
| `repair-keeps-log` | The log after the checkpoint, from a repair | 24 of 500 | `lost-write` |
| `quorum-sync` | The sync before an acknowledgment | 2 of 400 | `lost-batch` |
| `quorum-size` | The second member of a commit | 348 of 400 | `durability` |
| `quorum-seal` | Sealing the members | 7 of 400 | `lost-batch` |
| `quorum-restart-seals` | Sealing at a restart | 68 of 400 | `reopened-generation` |
| `quorum-create-names-process` | Ignoring a create for an earlier process | 19 of 400 | `reopened-generation` |
| `quorum-tombstone` | Ignoring a create after the deletion | 19 of 400 | `reopened-generation` |
| `quorum-recovery-size` | The second member of a recovery | 49 of 400 | `lost-batch` |
| `quorum-old-disk` | Distrusting a restarted member's end | 7 of 400 | `lost-batch` |
| `quorum-unknown` | The difference between unknown and empty | 11 of 400 | `lost-batch` |
| `quorum-silent-member` | Recovering without the third member | 17 of 400 | `liveness` |
| `quorum-tail` | The last segment of a recovered tail | 184 of 400 | `lost-batch` |
| `quorum-term-confirmation` | Asking the members before a proof | 9 of 400 | `maxstale` |
| `quorum-store-is-no-proof` | Distrusting the end of the stored log | 204 of 400 | `first-read` |
| `quorum-upload-only-committed` | Uploading only committed batches | 28 of 400 | `first-read` |
| `quorum-checkpoint-waits` | Storing the log before its checkpoint | 118 of 400 | `checkpoint` |
| `quorum-trim` | The limit of a trim | 391 of 400 | `trim` |
| `quorum-switch-stores-batches` | Storing all batches before a switch | 137 of 400 | `lost-batch` |
| `quorum-duplicate` | Removing the log nodes from a duplicate's root | 83 of 400 | `foreign-generation` |
| `quorum-later-generation` | Sparing the generations of later terms | 24 of 400 | `trim` |
| `quorum-switch-stops-proofs` | Asking the store instead of the members during a switch | 9 of 400 | `latest` |
| `quorum-trimmed-batches` | Skipping batches that were trimmed after an outdated root | 82 of 1,200 | `liveness` |
| `quorum-hidden-generation` | Asking the log nodes for a later generation | 13 of 60 with that fault | `lost-write` |
| `quorum-switch-meets-seal` | The fences of a switch besides the root | 29 of 60 with that fault | `lost-write` |
| `segment-copy` | Copying a segment whose slot a seal may reach | 16 of 60 with that fault | `liveness` |
| `quorum-root-backup` | The backup of the root after a switch | 1 of 1,200 | `liveness` |
| `cached-row-update` | Updating cached rows before an adoption | 17 of 600 | `read-result` |
| `cached-row-checkpoint` | Refusing a cached row that is newer than the snapshot | 15 of 600 | `read-result` |
| `cached-row-restart` | Invalidating cached rows after a restart from a checkpoint | 6 of 600 | `read-result` |
| `cached-row-late-insertion` | Refusing to cache a row of an earlier checkpoint | 9 of 600 | `read-result` |
| `primary-identity` | Rejecting a primary that fails the challenge | 1,276 | `foreign-primary` |
| `import-lease` | Keeping the packs of an open import | 518 | `lease` |
| `export-lease` | Keeping the packs of an export | 278 | `lease` |
| `purge-merge` | A purge's merge of a table with one run | 16 of 600 | `purge` |
| `purge-dropped-pages` | Its search of pack directories for dropped tables | 5 of 600 | `purge` |
| `copy-term` | New object names for each run of a copy | 118 of 600 | `copy` |
| `lease-renewal` | The effect of a renewal | 271 | `refused-write` |
| `history-log` | Keeping the log from listings | 285 | `history` |
| `history-catalogs` | Keeping the catalogs of kept checkpoints | 189 | `history` |
| `history-imported-packs` | Keeping the packs that the log attaches | 51 | `history` |
| `history-checkpoint-at-import` | Keeping the checkpoint that commits an import | 2 | `history` |
| `history-held-pack-list` | Reading the list of held packs at a takeover | 39 | `history` |
| `history-newest-catalog` | Reading the newest kept catalog at a takeover | 62 | `history` |
| `history-export-lease` | Holding expired checkpoints for an export | 22 | `restore` |
| `history-root-before-deletion` | Storing the root before deleting history | 262 | `history` |
| `history-window-start` | Keeping the last checkpoint before the window | 111 of 400 | `history-window` |
| `history-window-on-full-store` | Keeping the window on a full store | 13 of 400 | `history` |
| `lease-duration-on-full-store` | Keeping a lease for its duration on a full store | 4 of 400 | `lease` |
| `history-segments-behind-seal` | Discarding the segments behind a seal in a replay | 45 | `restore` |
| `history-renamed-table` | Replaying the rows of a table that is later renamed into the prefix | 7 | `restore` |

The counts are from a run with the default options, or with the stated `--seed-count`.
