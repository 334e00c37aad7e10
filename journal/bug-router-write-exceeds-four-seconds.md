# A routed write was answered later than 4 s after the primary's failure

**Found by.** The audit, once its limit for routed writes was the manual's 4 s instead of 7 s, and an independent tester (a model) of the clients.

**Symptom.** Writes took 4.0 to 4.4 s in a failover. In a pipeline of a write, a read and a write to a primary without the store, the last took 7.1 s.

**Cause.** Timeouts added up. The wait for a primary began only after the old one had held and refused the write. A write that had waited then got a whole
`--write-timeout` on the new one. And a write behind one that the router had timed out waited for a primary again.

**Fix.** One deadline of 3.5 s covers the refused attempt, the wait and the repetition. The router's own timeout fails the queued writes, as the primary's does.

The first version applied that deadline in a planned switchover too. An independent tester (a model) of the router showed that on a slow store this made writes
`INDETERMINATE`. Unless the old primary has ended or become silent, the repetition now has the rest of `--write-timeout`
(`SlowPlannedSwitchoverLeavesTheSuccessorTheWriteTimeout`).

**Cost.** After a failure, a repeated write that the new primary has not answered by then, and for 250 ms, is `INDETERMINATE`, although it may commit a moment later. That includes
a large write that is only being validated. Writes of over 16 KiB were first exempt for that reason, and so missed the 4 s. Transmitted bytes restart the 250 ms, like replies,
so a transfer that is making progress is not cut short.

**Test.** The router audit, `WriteThatHasWaitedForAPrimaryIsAnsweredWithinFourSeconds`, `TimeBeforeARefusalCountsTowardTheWaitForAPrimary`,
`WriteBehindAReadDoesNotWaitAgainAfterTheRoutersTimeout`.
`test_large_write_is_answered_within_four_seconds_of_the_failure_of_the_primary` and `LargeWriteThatHasWaitedForAPrimaryIsAnsweredWithinFourSeconds` cover large writes.

With the fix for large writes reverted, its unit test fails for lack of a reply.

**Later change.** A transfer that is still incomplete at the deadline is now cancelled, and the write gets `UNAVAILABLE`. The node executes nothing of it, and a repetition by the client has no such deadline.
`WriteOnASlowLinkIsRefusedWithinFourSecondsOfAFailure` covers it.
