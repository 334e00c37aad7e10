# A follower took over although the stored catalog was unreadable

**Found by** an independent tester (a model) who followed earlier leads, and reproduced by one of the core.

**Symptom.** After one damaged manifest and a `PROMOTE`, 383 writes were acknowledged, from which no node could start. Then all writes
stopped.

**Cause.** Only the new primary's checkpointer read the catalog. The old primary, whose next full catalog would have replaced the manifest,
had discarded its own.

**Fix.** A follower reads the catalog before it claims a term. If that fails, so does `PROMOTE`, and the old primary stays.

**Cost.** A takeover is longer by one read of the catalog. If the primary has failed too, there is none until the object is put back.

**Review.** An independent reviewer (a model) found that a stopping primary gave up after 0.4 s of that read. The candidate now announces
itself meanwhile (`SwitchoverTest.StoppingPrimaryWaitsWhile*`).

**Test.** `test_follower_does_not_take_over_while_a_manifest_is_lost` in `tests/faults/test_log_damage.py`.
