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

**Open.** A further tester stopped a restarted primary, and a follower whose GETs failed too, before their claims. Both exit with 0. No fix was tried.
The test is `tests/known_issues/test_stop_before_claim_hides_unstored_writes.py`.
