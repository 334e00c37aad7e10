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

**Cost.** The first proofs after a pause or an outage take one more GET.

**Limits.** A takeover, a write, the successor's crash and the late PUT within one second stay unnoticed. So does a seal that the store does not deliver: refusing then would stop all reads on stores that need no second fence.

**Test.** `test_deposed_primary_serves_no_stale_read` in tests/faults/test_log_damage.py.
