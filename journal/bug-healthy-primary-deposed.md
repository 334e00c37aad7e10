# Five faults made a follower depose a healthy primary

**Found by** independent testers (models) of the log nodes, of limits, of guards and of open leads.

**Cause.** In each case, the follower's evidence did not show that it could do what the primary could not. `role_machine.h` now states that rule, with the evidence for each reason.

| Fault | What the follower took for evidence | Fix |
| --- | --- | --- |
| With log nodes, the store is slow or full for all nodes. The successor then stalled too, which left no primary. | A trial of 15 bytes, because heartbeats omitted the size of the segments that the archiver or a takeover was storing | Heartbeats report the bytes of all log uploads in flight. Time for which the store is full is no stall. |
| The store leaves all requests unanswered for 5 s | A lead of 3 s, although the primary's request waits for up to 10 s before it is repeated | If a trial was unanswered too, the stall must outlast the request timeout |
| A firewall resets one follower's connections | A refused connection, as after an exit | The candidate asks the other nodes whether they still have their streams. If one has, or it reaches none, it treats the primary as silent, which allows a veto. |
| With log nodes, one upload takes 1.4 s while a follower is partitioned | A stored log that stands still. The primary looked for the notice at its applied slot, and its veto waited behind the upload. | The primary also looks at the stored slot, and vetoes with an object of its own |
| The follower's password is refused | Silence: the primary delayed its 20 logins a second as guesses, for as long as the connect timeout | It retries four times a second, waits 3 s for the reply, and counts that wait as contact |

**Cost.** After an exit, a takeover waits up to 0.3 s for a listed node that does not answer, and for the failover timeout if none does. After a store outage that only the primary does not recover from, the takeover comes up to 8 s later, or 28 s for a checkpoint. A busy primary on log nodes reads about one more object a second.

**What remains.** With no third node, reset connections still look like an exit (an expected failure shows it). These options were only reasoned about. Waiting for the log to advance or for a veto would add up to a failover timeout to every crash in a cluster of two,
whose failover has to take under 1 s. A veto that the primary writes when it loses the stream needs it to notice that, which a firewall that rejects only the follower's packets prevents. The log nodes could report whether the primary's connection is open, but only clusters with them would gain.
The takeover loses no write. [An outage that ends before the first trial](bug-short-outage-deposes-primary.md) was fixed later.

**Tests.** `tests/faults/test_failure_detection.py`, `RoleMachineTest`, and in `QuorumLogTest`, `PartitionedFollowerDoesNotDeposeAPrimaryWhoseUploadIsSlow` and `FullStoreWithRoomForTrialsCausesNoTakeover`.
