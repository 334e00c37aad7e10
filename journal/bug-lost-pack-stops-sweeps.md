# One lost pack stopped its table's sweeps, and a purge neither paced nor observed a sweep

**Found by** an independent tester (a model), and for the purge by the project's own journal.

**Symptoms.** After the loss of a pack with an expiring row, no later row of that table was ever swept, so the feed got no `expire`. A purge lifted the rate limit of all sweeps whatever its `--rate`, and
failed after `--timeout` while the sweep of a large table advanced.

**Cause.** A sweep repeated the same step after a failed fetch. The reply to `PURGE EXPIRE` only said whether a table was finished.

**Fix.** After a failed fetch, the expirer fetches those pages one by one, and skips the ones that fail. It also keeps a row if such a page may hold a newer version. `DeadlineTracker` has a second bound for the skipped rows, which
counts everywhere but in starting a sweep. The table's sweeps try those pages again after 5 s.

A purge sends its rate with `EXPIRE`, and scans then run at that rate or at their ordinary 8 MiB/s, whichever is higher: they would happen without the purge too. The reply adds whether a named table's sweep has taken a step.
Retries of a table with skipped rows do not count, so a purge of it still ends after `--timeout`.

**Not changed.** The log time keeps advancing while rows are skipped, at the cost of a few segments a second. Another node may have the page in a cache, and its rows must vanish on time.

**Tests.** `SweepSkipsLostPagesAndReturnsToThem`, `SweepKeepsARowWhoseNewerVersionIsUnreadable`, `SweepKeepsItsOrdinaryRateAboveThatOfThePurge`, `SweepTakesTheHigherRateOfThePurge`, `TimeoutAllowsASweepThatProgresses` and `TimeoutEndsTheWaitForASweepThatSkipsPages`.
