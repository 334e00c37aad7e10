# A deposed primary served stale reads after a late update of the root

**Found by** an independent tester (a model) of the documented limits on MinIO.

**Symptom.** A primary was paused, and a successor acknowledged a write and crashed. The store then applied a late PUT of the first primary's root without its condition. That primary resumed, and served `LATEST` without the write.

**Cause.** A proof of freshness relied on the root alone, while a commit has the seal as a second fence. With log nodes, the root is the fallback when the members do not confirm.

| Option | Verdict |
| --- | --- |
| Read the next slots with every proof | It at least doubles the GETs of proofs, ten a second on an idle primary, and each proof waits for the slower one. Rejected. |
| List the next term | Proofs would depend on listings, which are slow on MinIO. Rejected. |
| **Look for the seal only after a second without a confirmation** | Chosen. A primary that confirms more often sees the successor's root, and never forgets it. |

**Fix.** `SwitchingAppender::confirm_no_missed_takeover()` follows the slots from the first that is not stored. After a seal, the root confirms nothing any more.

**Review.** An independent tester (a model) showed that the gap must count from the *start* of the last confirmation. One that the pause had interrupted ended afterwards, with old replies, and hid the gap.

**A lost pack.** Two of 1,500 seeds of the scenario `damage` then showed a loss from the same state. The successor had deleted the deposed primary's unpublished packs, as garbage. After the late update, that primary published the checkpoint
that names them, and the next takeover used it. Nothing in that sequence needs this fix, but 229 seeds with the same fault showed it neither before nor after the fix. A primary that has found its seal now publishes no checkpoint
(`RootTracker::mark_term_sealed()`), and both seeds pass. A publication that precedes its first proof after the pause is [undone by the next start](bug-deposed-primary-publishes-deleted-packs.md).

**Cost.** The first proofs after a pause or an outage take one more GET.

**Limits.** A takeover, a write, the successor's crash and the late PUT within one second stay unnoticed. So does a seal that the store does not deliver: refusing then would stop all reads on stores that need no second fence.

**Tests.** `test_deposed_primary_serves_no_stale_read` in tests/faults/test_log_damage.py, and `RootTest.SealedTermPublishesNoCheckpoint`.
