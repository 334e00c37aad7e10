# One state machine for a node's role

## Problem

In 0.4.0 the role was spread over `Node`, `FailureDetector`, `WriteSuspension`, two probers, liveness requests and keepalive cuts. The detector had one rule
for each kind of store request, and each rule had its own idea of progress. An audit of the last three rules found four outages:

| Fault | Cause |
| --- | --- |
| All nodes' GETs of the log fail or are slow: three takeovers | A commit is a PUT and two GETs, but the candidate probed only the PUT |
| The primary cannot confirm its segments: no write for 96 s | Followers read the unconfirmed segments from the store, and counted them as progress |
| A claim is stored without a reply: no write for over 20 s | Heartbeats reported only some steps of a takeover |
| A duplicate's primary made the original refuse writes | Any node could report a successor |

Writes resumed 2.0 to 2.7 s after a kill, because a refused connection was treated like silence.

## Design

`RoleMachine` has 12 states and one table. Its events are a tick, and the success or failure of the current state's step. Each event comes with an
observation of plain values, so the unit tests need no executor.

- **Health** is a stall that the primary measures on its own work. The candidate repeats that work and then finds the end of the log. One comparison decides.
  Progress in the store counts only against silence, and only the log's, since the root also changes when the history's ages are stored.
- **A takeover is such work.** The time since its last completed step is the stall.
- **An exit** needs a live stream that closed, and a failed connection within 500 ms of the last heartbeat. A refusal alone is no evidence: a follower behind a
  rejecting firewall would depose every primary.
- **Silence** starts the preparation after a third of the timeout. The catalog is read beside it, and stops the takeover only if it has failed by then. After an
  exit it is not read, since no process is left that could repair it.
- **Notices** replace both liveness requests and keepalive cuts.

## Numbers

In virtual time, with 45 ms for every store request, the first write commits 576 ms after a crash (12 sequential requests, 3 of them PUTs) and 1,436 ms after a pause.
That was before candidates asked other nodes for lost segments.

One round of `bench/time_failover.py` on a saturated machine, with 16,000 tables, profile `s3` and 3,000 writes a second, is only an indication:

| Event | Direct | Routed |
| --- | --- | --- |
| Kill | 0.64 s | 0.69 s |
| Pause | 1.87 s | 1.96 s |
| `PROMOTE` | 0.49 s | 0.50 s |
| SIGTERM | 0.58 s | 0.60 s |

The second and third outage above now last 6 s, and the other two are gone. Eight idle followers without a primary cost $221 a month instead of $1,280, by
proving their freshness every 600 ms instead of 100 ms.

## Rejected, and wrong guesses

- A timeout of 1.5 s leaves 0.5 s for the takeover and the first commit, which is about their median. So the default is 1 s.
- Taking over at once after every exit would have made `--failover-timeout 1h`, which means manual promotion, automatic. An exit saves at most 2 s.
- Trials that write before `PROMOTE` would refuse it on a full store. It only lists and reads.
- The age of the oldest unadopted cut would be a simpler measure for checkpoints, but it also grows on a primary that is merely busy. The stalls of uploads and
  reads remain the inputs.
- The first notice carried the required reachability in its body. 33 of 1,000 simulation seeds failed; those examined had overwritten an immutable object. Each level now has its own key.
- A primary without the store cannot tell a partition from an outage, and its remaining followers prove nothing. So no node names a primary without a proof
  from the last 7.5 s. A limit of 5 s, which 0.4.0 had for a primary that had lost a follower, would also refuse writes in outages that they can outlast.
- "A takeover's age is its stall" was wrong. A successor whose read of a manifest and whose seal took 3.2 s each was deposed after 5.5 s by the primary that had
  just handed over. The claim, its verification and each advance of the log's end now restart the stall. Retries do not, so the number of restarts is bounded.
- Refusing the sequencer's waiting writes at the suspension seemed harmless, but no successor is known then, so they got `READONLY primary=unknown`. The sequencer now
  returns them, and they are held like later writes. Two rarer causes of that reply were a successor that had not yet received the reply to its claim, and a
  resumed primary to which a follower had reported the late claim.
- A starting primary gave up its claim only for a verified primary. The verification needs a PUT, as the claim does, so the two raced when the store recovered.
  Any heartbeat now counts, as it does at the start.

## Size

The goal was less code than in 0.4.0. It was missed. These are lines of sources and headers:

| Part | 0.4.0 | Now |
| --- | --- | --- |
| `Node` and its options, the detection of failures, switchovers | 1,286 | 1,745 |
| `takeover` | 213 | 153 |
| Tracking, checking and backing up the root | 885 | 801 |

Sealing has moved from `takeover` to the log, and `fstore repair` adds 740 lines. The machine and its observation cost about 400 lines that the direct calls of 0.4.0 did not need.
Dividing `RoleDriver` into three classes added 135 more, mostly declarations. Reaching the old size would mean deleting rules that prevent outages, which was not tried.

A second attempt looked for special cases and duplicates, and removed 21 of 1,757 lines (`wc -l` of `node`, `node_options`, `role_machine`, `role_driver`, `candidate`, `write_gate` and
`takeover_trial`): a stopping primary is now simply suspended, `PROMOTE` is a coroutine instead of a queue of promises, and one function posts a task to another executor. What remains:

| Way to fewer lines | Estimated saving | Why not |
| --- | --- | --- |
| The role as one coroutine, without observations and a table | 300 | The policy would do I/O again, and could be tested only in a cluster. |
| `Candidate` inside `RoleDriver` | 55 | Only declarations go, and one class has two jobs. |
| One level of reachability in vetoes | 35 | An isolated former primary would take its role back. |
| No check of the catalog before a claim | 25 | A node without a catalog would displace one that has it in memory. |
| No reported end of the log in a switchover | 25 | A stopping primary would wait for listings. |

Even all five together would not reach 1,286.
