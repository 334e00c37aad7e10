# A wall clock under a second ahead expired rows early

**Found by** an audit of expiry, and shown by an independent tester (a model).

**Symptom.** After a restart with a wall clock 0.7 s ahead, rows vanished 0.69 s early, although the store's clock was right.

**Cause.** A new primary has only a few replies of the store, which bound its clock to over a second. The wall clock was within those bounds, so it set the log time. Later replies proved it wrong, but the log time never goes back.

| Option | Verdict |
| --- | --- |
| Always include the store's bounds in [the range](log-clock-range.md) | They are never under 200 ms apart, so with right clocks every row would expire that late, against the promised 100 ms. Not built. |
| Continue the predecessor's clock, which followers now know | A cold start has none, and a delayed probe would shift a right clock. Not built. |
| **Expire by the store's lower bound until the bounds are narrow** | Chosen |

**Fix.** A primary that inherits a log time reads the root every 50 ms, until the bounds are at most 350 ms apart or 2 s have passed. A follower that has read the root for a while needs none of that.

**Cost.** Up to 40 GETs at a takeover. Meanwhile rows expire up to 1.2 s late, and fresh reads of such rows wait.

**What remains.** An error within the narrowed bounds cannot be noticed with `Date`. Nor does this help a database without deadlines yet, or durations that start under a slow wall clock.

**Tests.** `RestartedPrimaryWhoseClockIsUnderASecondAheadExpiresNoRowEarly` in `tests/cluster/node/expiry_test.cc`. `tests/faults/test_expiry_clocks.py` has the remainder, which is expected to fail.
