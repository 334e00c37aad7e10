# A candidate was deposed while it restored a lost segment

**Found by** a reviewer (a model) of [the restoration](bug-successor-keeps-lost-segment.md), by reading.

**Symptom.** In the simulation, with the PUT of the restored segment held, a second follower with a `--failover-timeout` of 500 ms took over from the candidate, and the first one from that.

**Cause.** The takeover waits up to 5 s for the restoration, and reported no progress meanwhile. Other nodes replace a candidate after five timeouts without progress.

**Fix.** The wait counts as progress. It is bounded and its outcome does not matter, so no other node would finish sooner. Reporting only the restoration's own progress would not cover a request that hangs.

**Cost.** None. Writes still wait for up to 5 s in this case, since the members erase the generation once the takeover has replaced it.

**Test.** `ShortFailoverTimeoutTest.CandidateThatWaitsForTheRestorationOfASegmentIsNotDeposed`.
