# Allowances of the checks, skips and expected failures

**Problem.** Several checks had gained an allowance after a failure, some tests skipped themselves on a slow machine, and most expected failures could pass unnoticed.
A model compared each with the [guarantees](../docs/guarantees.md).

## Checks that are stricter again

| Allowance | Now |
| --- | --- |
| A restart moved the simulated monotonic clock only forward, in steps of 100 s | The cause was in the simulator: the store's client kept the dates of the previous process. They are reset, and each start draws an offset of 1 ms to an hour, in either direction. |
| In an outage of the store, a follower with a full overlay could fail a fresh read in any way | Only `STALE` is exempt. 10 of the 180 seeds with that outage use the exemption. |
| The standby of a rolled-back source was not tested with log nodes | It is, with an accepted loss. |

The seeds 0 to 1,999 pass in all three scenarios.

## Allowances that are stated exceptions

| Allowance | Statement |
| --- | --- |
| That follower lacks the newest checkpoint, and its overlay exceeds twice the limit | [Log nodes](../docs/log-nodes.md): it refuses while it cannot adopt a checkpoint and its overlay is full, at half of `--memory-cache`. The limit is a quarter. The README lists it as a known issue. |
| Early expiry by 2 ms, plus an injected error of a wall clock of at most 1.1 s | The guarantee of expiry names that error, and the README lists it. A seed without such an error gets only the 2 ms of rounding. |
| A time to live starts late by the error of a clock that was ahead, or by the uncertainty of `Date` after slow replies | The same guarantee names both, and the README lists the first. |
| Only rows that are due within a minute must be deleted at the end | The clients' times to live are at most 8 s. A later deadline comes from a clock that was ahead, and [stays](../docs/expiry.md#wrong-clocks). Deleting that row would be the violation. |
| The recovery timeout starts again while the number of runs falls | It extends only the wait for garbage collection, which has no promised duration. Every node must serve all tables within the first timeout. None of the 2,000 seeds reached it. |
| One disk fault per generation | "A takeover survives one empty, damaged or old disk." The damage scenario loses two or three, and accepts the loss. |
| `checkpoint_id` may decrease through a router | The [router's differences](../docs/router.md#differences-from-a-node). The position must not, and direct connections keep the check. |
| `STALE` during a failover with log nodes | "With log nodes, these reads and the first read of a connection need a primary", and a fault may cause a refusal. |

Deletions are delayed past their expiry since the fault `roll_back_store` exists; the mutation `deletion-expiry` depends on it.

## What stays weaker

- The tolerances of the clocks are the maxima of a whole run, so they also cover writes at times when the clocks agreed. That concerns the eighth of the seeds that have wrong clocks.
- The simulation allows 90 s for a recovery, for the back-off of repeatedly deposed nodes. Only the audits on real processes check the promised 30 s.
- The audits accept `STALE` for a read at any time, not only during a fault, because a starved machine causes it. They demand a fresh read from each node after each fault.
- A damage seed has one kind of damage, and no disk caches, routers or imports. The simulation has no standby, sockets or memory bounds.
- The protocol model has no faults of the store, concurrent segments or accepted loss. The simulation has all three. The scripts of the [load audit and the accepted loss](promise-audit-0.5.0.md) are not in the repository, only a test for each finding.
- A rare branch may become five times rarer unnoticed. With a fixed set of seeds, any change of the code can miss one by chance.
- The test of a standby's follower looks for one warning, since a busy machine causes others.
- The audits of string commands and of aimed faults of log nodes need `--long`, so CI does not run them.

## Ignored conditions

The simulation finds the three losses by one ignored condition if their fixes are removed. These are the damage seeds 0 to 959, of which 60 have each fault. None fails without a mutation.

| Loss | Mutation | Failing seeds | Check |
| --- | --- | --- | --- |
| An update of the root hides an open generation | `quorum-hidden-generation` | 19 of 60 | `lost-write` |
| A deposed primary commits on a new generation | `quorum-switch-meets-seal` | 25 of 60 | `lost-write` |
| A [late seal](bug-late-seal-replaces-segment.md) replaces a segment | `segment-copy` | 19 of 60 | `liveness` |

The third is no silent loss in the simulation: without the copy, the cluster does not recover.

## Skips

| Test | Skipped if | Now |
| --- | --- | --- |
| Two tests of truncated listings | The machine wrote under 125 segments a second, as it did in CI | `TruncatedListingTest` has both cases in virtual time. Both fail if listings skip no slots. |
| `--keep` beside a thinning | The run took longer than the window of 10 s | The tool's wall clock stops inside the window. The test fails on 0.5.0. |
| A partial users file | The writer was paused for 250 ms | That round does not count, and the node restarts. |

The remaining skips need `--long`, or a feature of the platform: mounts, `ptrace`, user namespaces, a block device or jemalloc. A missing program fails in CI.
`scripts/test.sh` ends with each skip and its reason, and with the expected failures that it has not run.

## Expected failures

Each line of the README's known issues has one. It is strict if nothing but a fix can make it pass; the others have a comment that names the race.
A common one is that a primary whose log nodes are starved moves its commits to the store, which removes the premise.

Two tests of overload passed in all of five runs, and on 0.5.0, so no fix explains that. That of a window that fills slowly showed the bug again with 400,000 rows instead of a million.
That of clients that keep their schedule still passes; `test_open_loop_client_with_large_bursts_is_refused` shows its bug.

Some lines have a clause without a test of its own: a collision of cursors, a token after a rollback with a slow clock, a purge's omission of memory, logs and keys of scans,
the Python client's trust in a duplicate, and slow receivers of many tenants.

Real processes did not show the runs that small writes add. Merges that lack their inputs for seconds mark the table as unreadable, which lifts its limit, and slower ones still end.
The test is therefore in virtual time, with a takeover each second. It stops at 46 runs.
