# After a purge, two wrong clocks expired history early

**Known** since [the deadlines](purge-deadlines.md) were added. If the primary's and the store's clocks are both ahead when a primary starts, it drops the states before a purge early.

**Cause.** The store's clock replaced the monotonic ages for those states, even if the ages were exact.

**Fix, in part.** If the primary of the purge was the last one, and shared the new primary's monotonic clock, the ages omit nothing, and the deadline is ignored.

**Left.** After a reboot, a step of both clocks and real downtime leave the same objects and clock readings. No rule can then both keep the window and meet the deadline of the erasure.
Takeovers by another machine and further restarts still use the store's clock too, since the root does not record whether all earlier downtime was measured.

**Test.** `test_two_wrong_clocks_do_not_advance_the_deadline`, whose case with a reboot is expected to fail.
