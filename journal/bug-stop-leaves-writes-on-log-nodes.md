# A node exited with 0 although the store lacked acknowledged writes

**Found by** independent testers (models) of the quorum log and of standbys.

**Symptom.** The store failed PUTs for over 5 s after SIGTERM. The primary exited with 0 and no message, and a planned switch to a standby lost every write since the fault began.
Without any fault, a follower that got SIGTERM during its takeover exited with 0 too, as did its predecessor, and the root still named their generation.

**Cause.** `RoleDriver::drain()` waited for half of `--write-timeout` and ignored the result. It returned at once on a node that was still claiming. Nothing derived the exit status from the root.

**Fix.** One predicate on the newest root, `check_log_is_stored()`, gives the exit status, also after a second signal. It fails while the root names a generation that this process has opened,
or one that it has taken over by its claim. A generation is replaced only once the store has all its batches. The drain waits for that predicate, and for a claim in progress.
The move to the store starts on entering `kStopped`, so a node that becomes the primary during its drain makes it too. `fstore inspect` has a note while a generation is open.

Waiting without a limit was rejected: a supervisor's SIGKILL leaves no message, and a former primary would wait forever for a successor that has crashed. The wait ends after 20 s in which the stored position has not advanced.

**Cost.** A primary that hands over exits only after its successor has replaced the generation. In a store outage, a stop takes 20 s and ends with status 1.

**Tests.** `tests/faults/test_stop_with_log_nodes.py`, and `GenerationRecoveryTest.DrainFailsIfTheStoreAcceptsNoUpload`.

**Review.** An independent tester (a model) stopped a candidate whose claim the store refused, and it exited with 0. A node that is claiming when it is stopped now exits with 1 while the root has the earlier term and an open generation.
The test is `test_stopped_candidate_whose_claim_is_not_stored_reports_the_unstored_writes`.
Its cost, which another tester saw once: a follower whose `PROMOTE` cannot write the root takes 22 s to stop, and exits with 1 although the primary still runs.

**Before the claim.** A further tester stopped a restarted primary, and a follower whose GETs failed too, before their claims. Both exited with 0, since the status depended on the state `kClaiming`.
Adding the other states of an attempt would miss the pauses between attempts, so the rule is now the reverse. While a generation is open, a promotable node exits with 0 only if it has reached the primary of the
newest term, and has no evidence of its exit or silence (`RoleMachine::has_live_primary()`). That replaces the rule for an unstored claim, and its cost above.

A primary that has never read the root cannot know whether log nodes are in use, and exits with 1 after its first error. `test_node_without_a_store_stops_on_sigterm` expected 0, which is the status
that lets an operator discard the log nodes. It now expects 1 from a primary and 0 from a follower.

The cost: after a primary's crash, a promotable node that is stopped before its claim waits 20 s for another successor, even if the store is healthy.
A follower that is stopped within `--failover-timeout` of a primary's power loss has no evidence yet, and exits with 0, as one without `--promotable` always does.
The tests are `test_node_that_is_stopped_before_its_claim_reports_the_unstored_writes` and `test_follower_of_a_running_primary_exits_with_0`.
