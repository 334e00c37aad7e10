# The log clock as a range

## Problem

A row must never vanish before its time. Two cases broke that:

- The store's clock is behind when a primary starts. The primary trusted it, and remembered only in memory that its deadlines might be too early. After a correction and a failover, a row with 300 s to live vanished at once.
- A wall clock within 2 to 3 s of the store's counted as right. In simulation seed 16876, a time to live started 3.05 s early.

`LogClock` had four flags and a remembered deadline for the kinds of disagreement, and each audit had added one.

The simulation also had a gap: its store sent a `Date` with milliseconds, where real stores send seconds, and that clock was never wrong.

## Options

| Option | Never early? | Cost | Verdict |
| --- | --- | --- | --- |
| A larger tolerance | No | | Rejected |
| The log time advances only by what a monotonic clock has measured, also between terms | For durations, whatever any wall clock says | Downtime is not measured, and neither is the idle time before a node's start. A login token would outlive a night without nodes, with right clocks. The log time falls behind Unix time for good, so `EXAT`, imports, exports and the feed would be wrong by the lag. | Rejected |
| The log records both clocks, and a takeover advances by the smaller of the two differences | For durations | A new stored field. With `Date` in seconds, each cold start loses up to 2 s. Catching up shortens the live durations, which is the same error again, and not catching up has the cost above. | Not built |
| One time line on the store's clock, and the root records the disagreement and the latest deadline that depends on it | Yes | A new stored field. A successor cannot tell which clock was wrong, so it must lag until that deadline, which may be years away. | Not built |
| Trust the store if its time is shortly after the log time | No: the clock of a store that was suspended resumes exactly there | | Rejected |
| Followers and log nodes vote with their clocks | Only if the majority is right, but they often share a machine or a time source | New messages | Not built |
| A range that contains both clocks. Rows expire by its start, and durations count from its end. | If either clock is right, for absolute deadlines too | A disagreement delays expiry | **Chosen** |

The range needs no stored state, because its guarantee refers to the true time and not to a predecessor. One formula replaces the flags: each reading is clamped into the previous range, which has advanced with the
monotonic clock and widened by 500 ppm.

## What it costs

**A primary that starts with a wall clock that is ahead now prolongs new rows by that error.** Before, it used the store's time and was exact. Its readings are the same as with a store that is behind, so no rule
without stored state can be exact in one case and safe in the other. The audit had rejected this option for that reason. It is chosen now because a late expiry loses no data, and is visible in
`expiry_clock_skew_ms`. `test_wrong_wall_clock_expires_no_row` asserted the exact expiry, and now asserts the delay.

## The resolution of `Date`

One reply bounds the store's clock to a second plus a round trip. A range that always included those bounds would be safe for any error, but would delay expiry by up to a second after each start, with right clocks.
The target is 100 ms. So the wall clock counts as right if it is within the bounds, and within 1.2 s of both. `DateTracker` intersects the bounds of all reads of the root, which narrows them to a round trip and a margin
once the reads have met different fractions of a second. An unnoticed error is therefore at most 1.1 s, and within one term it shortens no duration.

The first version had no margin. With right clocks, 4 of 200 runs of one test then had a range of up to 77 ms. The page store takes `Date` from `time()`, which is a few milliseconds behind, so a reply just after a full second
proved that the wall clock was ahead. Real stores can do the same. Each reply's bounds now have 100 ms more on both sides.

## Checks

The simulation's `Date` now has whole seconds, and is wrong in a third of the seeds with clock faults. The tolerance for an early expiry was 3 s. It is now 2 ms, plus the largest error of a wall clock that was at most 1.1 s;
half of those seeds have no such error.
Removing the wall clock from the start of the range fails 19 of 500 seeds, and removing it from the end fails 11.

With right clocks, the range had a width of 0 at the first write after each of 40 starts of a primary, both on a store without latency and with the profile `s3`.
