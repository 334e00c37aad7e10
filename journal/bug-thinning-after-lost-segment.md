# Thinning removed the kept checkpoint after a lost segment

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** The store lost one segment of the history. Positions after the next kept checkpoint were restorable, until the primary thinned that checkpoint.

**Cause.** Thinning makes positions depend on the previous kept checkpoint, and probed only the first segment after it. A lost catalog or pack of that checkpoint had the same effect.

**Fix.** A checkpoint is thinned only after `ThinningVerifier` has checked what its positions would need in addition. It verifies the checksums of the log between the two
checkpoints and of the earlier catalog, and reads the last byte of each pack that only the earlier one has. A failure keeps the checkpoint, and is retried after a delay that
doubles. A false "not found" or an outage thus costs only space. A listing cannot replace the reads: it shows no damage, and not every store can start one at a key.

**Cost.** With a window of 24 hours, the primary reads each segment an estimated two times, with up to 16 background GETs for at most half of the time. That was not measured
under load. Thinning happens one `--checkpoint-interval` later, or when the reads end.

**Damaged pages.** At first the pages of those packs were not read. A later tester (a model) flipped one bit of a replaced pack, and thinning then made a restorable position unreadable.
The verifier now reads each such pack, 8 MiB at a time, and checks every page. By the code, the primary thus reads back about as many bytes as the history holds in packs. That was not measured.

That caused a regression, which another tester (a model) found. After a repair, the held packs came from a listing, which included the table list of a recent import. The verifier
took it for a damaged pack, and never thinned that checkpoint. The history no longer holds that object (`test_history_is_thinned_after_a_repair_that_follows_an_import`).

**Limit.** An object that is lost after thinning costs the positions that depend on it by then.

**Tests.** `test_position_after_a_lost_segment_stays_restorable`, `test_position_after_a_damaged_page_stays_restorable` and `DamagedHistoryTest`.
