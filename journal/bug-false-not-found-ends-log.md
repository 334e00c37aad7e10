# One false "not found" ended the log

**Found by** the project's own review, and reproduced by independent testers (models).

**Symptom.** After one false `NoSuchKey`, a follower without a stream served stale `LATEST` and `MAXSTALE` reads, and `fstore copy` omitted
an acknowledged write. On MinIO, a drive that was absent for milliseconds did the same through `NoSuchBucket`.

**Cause.** One GET proved the end of the log.

**Fix.** The tailer reads the slot again beside its read of the root, and applies the log up to a second empty slot. A replay ends at the
third empty reply. `NoSuchBucket` is [an error](bug-missing-bucket-taken-for-absence.md).

**Rejected.** Two empty replies for the same slot, which a busy log never gives. A full second pass was tried, and made followers on a slow
store download most of the log.

**Cost.** A follower without a stream makes about twice as many GETs. A store that keeps denying the last segment cannot be told from one
that lacks it.

**Test.** `test_one_false_not_found_proves_no_freshness` and `test_copy_includes_a_segment_that_the_store_denies_once` in
`tests/faults/test_log_damage.py`.
