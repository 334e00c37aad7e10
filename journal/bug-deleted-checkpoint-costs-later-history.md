# History that was deleted ahead of the root cost later positions

**Found by** an independent tester (a model) who reviewed [the new handling of a full store](bug-full-store-deletes-history.md).

**Symptom.** After a `history --keep 0` had timed out on a full store, later writes could not be restored. Raising the window just after a full store lost positions that had never left it.
On a duplicated prefix, the collector of a full store never saw the end of a lease.

**Cause.** The root still listed the deleted checkpoints. Later positions depended on the newest of them, and thinning removed intact successors in their favor. The collector
counted records, and so missed a duplicate's gap in the positions.

**Fix.** The collector first deletes the segment that follows each released checkpoint. The primary looks for that of its newest kept checkpoint every second, and keeps another checkpoint if it is missing. It
thins only from a checkpoint whose segment it has just found. A false "not found" thus costs space and deletes nothing. The collector takes positions from the segments' headers.

**Cost.** One small GET a second while writes arrive.

**Limits.** Writes in the second before the primary notices can still depend on a deleted checkpoint. `fstore history` lists the deleted checkpoints until they expire or `--keep` succeeds; the primary logs them.

**Tests.** `HistoryTest.InterruptedShorteningOnAFullStoreCostsNoLaterPosition` and `test_aborted_import_is_deleted_from_a_duplicate_whose_first_checkpoint_does_not_fit`.
