# The final promise audit of 0.5.0

**Problem.** This release added the quorum log, overlapping generations, parallel proofs, background compaction, the router's shared links, expiry, string commands, the change feed, the standby and purges.
[Earlier](promise-audit.md) [audits](log-node-audit.md) took them [one](audit-of-expiry-strings-and-feed.md) at a time, and the hot paths changed afterwards. A model that had written none of that code checked
the [guarantees](../docs/guarantees.md) on real processes, with and without log nodes.

## Findings

All six came from reading the code and then aiming one fault. Five need `fstore log --recover --accept-data-loss`, which no audit had covered. All are fixed.

| Finding | Cause | Test in `tests/faults` |
| --- | --- | --- |
| **Wrong answer:** `GET` returned nil after an acknowledged `TABLE.RENAME staged redis:0` | A prefetched result for a missing table was kept across the schema change | `test_string_linearizability.py` |
| **Wrong answer:** a waiting `LOG.WAIT` confirmed a write whose loss had been accepted | The follower took the new term's stored position for that of its own log | `test_log_node_recovery.py` |
| **Wrong answer:** `LATEST` returned a lost write until the new primary's first write had committed | The follower compared its position with the sent one, which passes the gap first | The same |
| **Wrong answer:** a follower's feed skipped changes after an accepted loss | It kept the schema epochs of lost schema changes | The same |
| A waiting `LOG.READ` got no `DIVERGED` for a lost cursor | The cursor was compared with the gaps only before the wait | `test_change_feed_faults.py` |
| A router answered `BEHIND` to a tenant until it was restarted | It replaced delivered positions only after a break in its chain of trust, which an accepted loss does not cause | `test_router_faults.py` |

The common cause of the five: after an accepted loss, a follower or a router holds a position that no log has, and a later position no longer implies it.
Any new comparison of a position with one from another term has to allow for that.

The review of each commit found one defect before it landed. A log node was to sync by `RWF_DSYNC` on an asynchronous write, and gVisor's `sys_aio.go` ignores that flag. It submits a separate sync instead.

## Promises and their checks

| Promise | Check of the recorded replies | Tool |
| --- | --- | --- |
| Consistent reads, log order | Each reply equals a replay of the stored log up to its position | Guarantees, load |
| Monotonic sessions and pools | Positions by connection, node and tenant; first reads against all earlier replies | Guarantees, load |
| Bounded staleness | `LATEST` and `MAXSTALE` against the times of acknowledgments | Guarantees, load |
| Durability | Each acknowledged write is in the log once, and no refused one is | All |
| Recovery | Every node serves `LATEST`, and every router commits, within 30 s after a fault | Guarantees, load |
| String commands | Linearizability across connections, nodes and failovers | Strings |
| Expiry | A row is absent exactly after its deadline in log time, and is swept in time | Strings |
| Change feed | Each consumer gets each change once and in order, or an error | Strings, accepted loss |
| Imports, exports, history, copies | Their output equals the replay at the printed position | Guarantees, load |
| Integrity | Damaged responses of the store and damaged cache files change no reply | Guarantees, load |
| An accepted loss | No proof, `LOG.WAIT` or later cursor confirms a lost write, and what is kept is a prefix | Accepted loss |

| Tool | Faults |
| --- | --- |
| Guarantees: `tests/audit/test_guarantees.py`, also with `--log-nodes` | Kills, pauses, partitions, switchovers, faults of the store, of disk caches and of routers |
| Strings: `tests/audit/test_strings.py --long`, which is new | The routers' 8 faults in both modes, and those that are aimed at log nodes, generation switches and takeovers |
| Load: an earlier audit's script, adapted to position gaps and log nodes. Not in the repository. | Up to three random faults at once, among five nodes, two routers, three log nodes and the store, while all tools run |
| Accepted loss: a script, not in the repository | The primary and two or three log nodes are killed with a few unstored writes. Followers pause or take over, and the new primary's first PUTs fail. |

The checkers of the strings and of the load report planted violations. The script for accepted losses failed 11 of 12 runs on the build before the fixes.

## First pass

On builds from ef891304 to a77caa0e, on 4 CPUs of a machine with a load average of 60 to 90:

| Tool | Log | Faults | Recorded operations | Violations |
| --- | --- | --- | --- | --- |
| Strings | Store | 8 | 67,000 | 0 |
| Strings | Log nodes | 13 | 127,000 | 0 |
| Load | Store | 17 | 209,000 | 0 |
| Load | Log nodes | 60 | 478,000 | 0 |
| Accepted loss, after the fixes | Log nodes | 35 | 31,000 | 0 |

The load's checker first reported three behaviors that the manual describes, and now allows them: `DIVERGED` for an invented token inside a gap, a lower `checkpoint_id` through a router, and `STALE`
during a failover with log nodes. A 36th run of the accepted loss stopped at an error of its checker. The fault tests of log nodes, recovery and repair also ran on MinIO with log nodes: 30 passed, 2 showed
findings from above, and 48 need the page store.

Two later trials ran five and three clusters at once on those 4 CPUs. They showed no loss and no wrong answer, but seven runs missed limits on time or availability:

- In the first, four clusters stalled in the same 40 s, with timeouts of connections through the tests' proxies. One further run, and one of the second trial, got replies to writes after 4.0 to 4.1 s instead of 4 s.
- In the second, the load also got 16 `STALE` replies through its routers while a follower restarted.

Each of these tests passed when it was repeated with fewer clusters, and builds from before and after that hour's changes served the same load side by side. Starved proxies are the likely cause, which was not proved.

## Second pass

On c5e5fef1, the last change of the product, in 397 s. Each cluster had 3 or 4 CPUs, which it shared with other work.

| Tool | Log | Faults | Recorded operations | Violations |
| --- | --- | --- | --- | --- |
| Guarantees | Store | 47 | 222,000 | 0 |
| Guarantees | Log nodes | 51 | 323,000 | 0 |
| Strings | Store | 8 | 57,000 | 0 |
| Strings | Log nodes | 99 | 928,000 | 0 |
| Load | Store | 38 | 291,000 | 0 |
| Load | Log nodes | 57 | 408,000 | 0 |
| Accepted loss | Log nodes | 12 | 10,000 | 0 |

The slowest recovery of the load took 4.9 s. Every product commit from 0e94245a to c5e5fef1 was read, except as noted below.

## Not covered

- The standby and wrong clocks, which had audits of their own, and erasure beyond `test_guarantees.py`. Their commits were read, except the tools' part of ad8203c3.
- The upgrade from 0.4.0. The audit of restarts with hot pages ran only in the first trial, where it passed in both modes.
- Injected faults of MinIO with log nodes, and any other store than MinIO and the page store.
- Real power loss, real networks and several machines. gVisor was not run.
- Data beyond a few hundred MiB.
- The code of monitoring and of the benchmarks was not read, and the router's balancing only in part.
