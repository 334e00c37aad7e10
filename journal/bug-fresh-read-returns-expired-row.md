# Fresh reads returned expired rows

**Found by** an independent tester (a model) of expiry and the string commands.

**Symptom.** `GET`, `LATEST` and `MAXSTALE` returned a login token 8 s after its deadline: on a follower without a primary, on a primary that had just started,
and on a full store. With all nodes healthy, a key also stayed visible to reads for up to 500 ms after writes saw it as expired. Django's `incr()`, which is `EXISTS`
and then `INCR`, thus created a counter without a deadline. `ROW.TTL` stood still on an idle database.

**Cause.** Writes compare deadlines with the primary's clock, and reads with the log time of their position. A proof of freshness showed only that no write
was missing, and an expiry that nobody had logged was not missing.

| Option | Verdict |
| --- | --- |
| Hide the row by the reader's clock | The read is no longer the state at its position, and a fast clock hides live rows. Rejected. |
| Log the time with every proof while a deadline may be due | During a long sweep each `LATEST` would cost a commit, and on a full store all would fail. Rejected. |
| Wait by the reader's own clock | A follower whose clock is ahead would refuse live rows. Kept only for proofs without a primary. |
| **A proof carries the primary's clock, and only a read that finds an overdue row waits** | Chosen |

**Fix.** `ExpiryClock` keeps the offset of the primary's clock from the node's monotonic clock. A proof from the store alone, or from a primary of 0.5.0, uses the earlier of the node's and
the store's clocks. A read with `LATEST` or `MAXSTALE`, which includes every string read, compares the earliest deadline of its rows with that clock. If it has passed, the next probe asks the primary
to log its time, and the read runs again at the next position. After `WAIT` it gets `STALE`. `ROW.TTL` and `TTL` count from the same clock.

**Cost.** Three replication messages have one more field. The first such read after a deadline waits for a commit, and a scan then runs twice. While the log cannot commit,
these reads are refused for the expired rows. A get of a row without a deadline has one more comparison.

**Limits.** A key can still expire between a client's `EXISTS` and its `INCR`, as in Redis. A follower dates the primary's clock at the start of its probe, so that it never lags. With a round trip of 0.8 s, `ROW.TTL` was thus
up to 0.4 s too low, and a `GET` shortly before the deadline waited for it. No row was hidden early.

**Snapshots.** A second independent tester got a token 2.5 s after its deadline from `SNAPSHOT.BEGIN LATEST`, which reads no row. Refusing the overdue rows in the snapshot's later reads would fail most scans of a
table whose rows keep expiring, and reader threads cannot use the memtable's earliest deadlines. So once the database has a log time, `SNAPSHOT.BEGIN` waits until that has reached the time of its `LATEST` or `MAXSTALE`.
It costs a commit even if no deadline is near. It gets `STALE` while the log cannot commit, can get it while a new primary calibrates its clock, and gets it from a primary of 0.5.0 that logs no time by itself.

A third independent tester showed that refusal without any due row, and measured 130 ms instead of 33 ms on the S3 profile. [A bound of the deadlines](bug-snapshot-needs-commit-without-due-row.md) has removed a part of that cost.

**A follower's slow clock.** A fourth independent tester got the token for as long as a follower's clock was behind, without a primary. Trusting the store's clock instead gave a fifth tester
a `ROW.TTL` of 0 for a live row after that clock had jumped. The last reading of a primary's clock now decides between the two. A node that never had one cannot tell which is right: it refuses rows that are overdue by the store's clock,
and counts times to live from the earlier one. A sixth tester got the token from a deposed primary with a slow clock, which had never reached its successor and still trusted its own reading.
A reading now ends with its term (`test_former_primary_with_a_slow_clock_returns_no_expired_row`). That has a cost, which a seventh tester showed: while the store's clock is an hour ahead, a follower
that has never reached the new primary refuses fresh reads of live rows that expire within that hour. With a slow clock of its own, its times to live stop counting down.

**A lost request.** The test of snapshots showed that a later change of `LogSubscriber` had dropped the deadline from a follower's probes. Its reads then waited for the primary's next sweep. It is sent again.

**Test.** `tests/faults/test_overdue_rows.py`. The simulation checks `ROW.TTL` exactly inside snapshots. Elsewhere, the log time bounds it from above. A strict lower bound from the true time failed in 5 of 352 seeds, by up to 20 ms,
since a node's clock may be ahead by the delay of a probe. So the test fails if about a fifth of the seeds that have such a bound are over 30 ms below it.
