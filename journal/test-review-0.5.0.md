# Review of the tests that changed after 0.4.0

A model that had no part in those changes read every hunk that removes a line from a test, from b3c4af91 to a8cbd76d. A [second review](#the-second-review) covers the later changes, the harness and the fixtures, and a [third](#the-third-review) the last ones.

## Strictness that was lost

| Change | Loss | Now |
| --- | --- | --- |
| Six cases left `EachProblemDegradesTheCluster` when nodes began to judge their own health | No unit test had a relayed problem or its escaping, and none had a store error or a refused read as a problem | Both have cases again |
| `term >= 4` after a rolled-back root | A race decided whether the backup was restored, so each run covered one of two paths | Both paths, with the terms 4 and 5 |
| A position of at least 3 after a failover | Any position passed | Exactly 3 plus the gaps |
| `UpdateOfTableThatCannotMergeReadsBoundedBytes` was pinned to format 4 | No bound for format 5 | A test that format 5 absorbs no large run |
| The expected failure of a rollback right after a DELETE was deleted | The bug is still open | It is back |
| Three CSV cases moved to a test of their own, and one got CRLF | The CRLF case passed only through the guess that lost `NULL` | All cases are in one test, which demands the refusal and then the same rows |
| The simulation allowed stale reads after lost segments | It hid [a wrong answer](bug-proof-omits-lost-segments.md) | Strict. In 2,100 seeds, 22 refuse a proof, but none fails without the fix; `LostTailTest` does. |

## Changes that stand

| Change | Why |
| --- | --- |
| Router tests of a full pool and of a connection's overload mark | The pool is gone. The router now marks its own clients, which has tests. |
| An expired routed snapshot no longer has to close its connection | A stream has no socket, the node ends the snapshot itself, and a client has at most one. A test of the old behavior was written, and fails. |
| `checkpoint_id` may decrease through a router | It is a documented change. Direct connections keep the check, and the simulation still requires that the checkpoint exists and does not pass the position. |
| The merge backlog tests rewrite all rows instead of half | Only the setup changed, and the tests still demand that the burst waits. |
| A cold fleet is not ready | It replaces an expected failure, and checks both sides. |
| Faults that now need `fstore repair` | Each also demands the refusal, that nothing is deleted, the right `loss` line and the same rows. |
| The simulation's bound is the highest stored or reported position | Without log nodes that is the committed position, as before. |
| Tests of formats 1 to 3 and of nodes before 0.4.0 | Those are no longer written or run. Their cases moved to refused backups, fixtures or the released binary. |
| `test_false_404s_of_its_catalog_...` no longer waits for its injections | The check does not read that catalog any more, so it only shows that the refusal lasts. |

## Tests with log nodes

No scenario or audit is skipped with `--log-nodes` any more. Of about 270 tests of the tools, 26 failed with it. One showed a defect: if the primary could not store the checkpoint of a lease,
`fstore copy` refused to go on without one, although that primary could confirm that the store had every write. It now asks. The others were premises of the tests:

| Cause | Change |
| --- | --- |
| The harness enabled log nodes on the default prefix, or in format 4 | It uses the primary's prefix, and leaves format 4 alone. The two audits that start in format 4 enable them after their upgrade. |
| `fstore copy` refuses after a crash; `fstore status` reports that no follower is promotable | The tests expect that. |
| Tests counted on one segment per write, or on a stalled PUT to delay a commit | They wait for the store between writes, or also pause the log nodes. |
| Two tests are about reading the store's log without a primary | They keep log nodes off. |
| A rolled-back or duplicated root names an erased generation | The tests accept the loss, as the manual now says. |
| Scenarios expected proofs from the store, or writes that fail without it | With log nodes they demand a refusal or the complete answer, and writes and `LATEST` during an outage. |

## The second review

Another model that had no part in the changes read the hunks that remove a check, from a8cbd76d to 0e94245a, including those of tests that were added in that range.
It also read the changes of the harness, `tests/support` and the fixtures' builder since b3c4af91. It did not review the changed Promela model beyond its assertions, or the
simulation's request generator. The product passes every restored check.

| Change | Loss | Now |
| --- | --- | --- |
| The cold start's rounds were counted at a latency of 400 ms instead of 100 ms, to absorb a new wait of 300 ms | Further waits of up to 499 ms passed the limit of 4 rounds, and growth of up to 99 ms passed as equal | 100 ms again, and the test subtracts `kTailQueryTimeout`. A start takes 3 rounds. |
| The simulation's recovery timeout starts again while runs are merged | That also postponed the check that every node serves | Every node must answer `LATEST` and scan all tables after the first 90 s. None of 10,000 runs takes that long; with 15 s, 115 of 800 reached the check and passed. |
| The flood test counts refusals instead of checking the last write | A quarter of the writes could fail with any error | Each write commits or is refused as too fast. |
| The mix of hostile requests got the string commands | Its check of completeness searched for substrings, so `PSETEX` stood for `SETEX`. Nine commands were never sent on their own. | It compares each request's command name, and has the nine. |

| Change that stands | Why |
| --- | --- |
| `CostFollowsTheScope` gives the dropped table a shared pack | Only the setup changed. The counts of rewritten packs are the same. |
| The test of a slow link no longer measures 4 s | It was an expected failure that could not fail. It now demands `UNAVAILABLE` and an absent row, and a test in virtual time demands the reply between 3.4 and 3.6 s. |
| `KeepsAPipelineOnOneConnection` and two timing tests no longer saturate the thread | The rule now holds without saturation, and the first test uses 16 tenants. |
| `spread_reads` gets its second node from a refusal | A pipeline no longer spreads by itself. Its four callers still get replies out of order, and their assertions are unchanged. |
| The router's fake nodes report saturation | A new test covers a backlog without that report. |
| `LogClockTest` no longer expects the store's time as the first log time if the wall clock is behind | It now expects the earlier clock, as the manual says, so rows can only expire late. |
| The lease audit ignores leases that only log nodes have | No client is told of them, which `LeaseIsBegunAndRenewedOnlyOnceTheStoreHasThat` checks. |
| It judges a lease by the true time if the primary's clock is ahead | The client still gets its whole duration. |
| The auditors allow batches before the root names their generation | Only within a term that has opened one. The switch must then continue the committed log without a gap. |
| The history checker needs no write for a record without effect | The model rejects a falling log time, and the sweep of a row that has not expired. |
| A restarted node's monotonic clock no longer goes back | Nodes still differ in both directions. A clock that restarts lower after a reboot is not simulated any more. |
| `SELECT 16` instead of `SELECT 1` is the error | 0 to 15 are valid now, and the comparison with Valkey covers 15, 16 and -1. |
| Tests of an outdated root delete the last segments themselves | The collector now keeps them while backups are refused, which has two tests. |
| The replay of failing seeds was deleted | The seeds were fixed, and their causes got unit tests or the rule above. |
| With log nodes, the final comparison starts a primary instead of a follower | Only a takeover reads the log nodes. |
| The memory store lets deletions expire | The suspicion was that this hides late deletions on stores without that expiry. With it turned off, the tests of nodes and replication pass. So do 10,000 simulated runs, half of them without it, but none of those delays a deletion beyond its expiry. |

## The third review

A third model read every hunk in `tests/` that removes or changes a check, from 0e94245a to c5e5fef1. It did not make these changes, except that it removed the expected failures of the
[promise audit](promise-audit-0.5.0.md). No check was weakened without a reason, so none had to be restored.

| Weaker check that stands | What it no longer catches | Why |
| --- | --- | --- |
| `test_wrong_wall_clock_expires_no_row` and `test_expiry_clocks.py` expect late expiry while a clock is ahead | Rows that outlive their deadline while the clocks disagree | The manual now says so. They assert the delay, the reported skew and the TTL within 60 s instead of 30 min. |
| The simulation's flat clock tolerance of 3 s became two that follow the injected errors | Late expiry within the injected error | The early tolerance fell to 2 ms plus the errors under 1.1 s, which `Date` cannot reveal. |
| Its final check needs only the rows that are due within a minute to be deleted | A row with a deadline that a wrong clock has moved further | Its TTLs are at most 8 s. |
| A restart moves the simulated monotonic clock in steps of 100 s | Errors that only a step of 1 to 99 s shows | Both directions between nodes remain. |
| The check of a store outage exempts a follower with twice the overlay limit and an unadopted checkpoint | A refusal by such a follower | The manual names that case. The outage now also begins at a random step of a checkpoint. |
| The simulation runs up to five times its seeds while a rare branch is missing | A branch that has become up to five times rarer | The first seeds all still run, and each branch is still required. |
| `DateTrackerTest` and `LogClockTest` allow 100 ms more on each side of `Date` | A wall clock that is wrong by 1.0 to 1.1 s | The expected values are still exact, and the upper bound for deletions has not moved. |
| The test of a standby's follower looks for one warning instead of any | Other warnings | A busy machine causes them. `fstore status` must still report no problem. |
| The test of a rolled-back source keeps log nodes off | That case with log nodes | They restore the removed writes, so its premise does not hold. |

`LogClockTest` was rewritten for the range of clocks and has a randomized test now. The memory store's `Date` has whole seconds, like a real one. The library that loses unsynced writes also intercepts
`io_submit`, so the tests of a power loss cover the log node's asynchronous writes. The other changes follow new signatures, or remove the markers of expected failures.
The tests of two optimizations were added and removed again with them.
