# A lost log segment was taken for the end of the log

**Found by** an independent tester (a model) who followed earlier leads, and one of backups.

**Symptom.** The store lost one segment above the newest checkpoint. A restarted primary sealed its slot, kept 4 of 60 acknowledged rows and
reused the positions. `fstore copy` exited with 0 and rolled a good backup back.

**Cause.** The tailer, the takeover and the replay each ended at the first empty slot. Only `inspect --verify` looked further.

**First fix.** All of them searched with GETs. They read the next 64 slots and every 16th up to 512, then powers of two, in up to four terms. A seal,
an object of a later term, or a segment that was sent after the empty slot was stored proves the loss. In stored format 4 a segment records
how many before it were in flight, so one later segment suffices where format 3 needs 32. A candidate reads the log before it claims a term,
which leaves the role to a follower that has the segment in memory. The error names the object, and the position that `fstore copy` can
recover, now also without a history.

**Rejected.** A listing: a term with a day of history has 7 million objects in one directory, and every failover would depend on listing it.

**Cost.** About 100 GETs at a start, before each seal of a failover, after 2 s without a proof, and every 5 s while a node without a stream finds the log idle. A full search before
each seal and after every slow poll was tried first: on busy CPUs its connections stretched a planned switchover to 5.8 s, which the router audit found.
A planned switchover therefore asks the suspended primary for its last position, which takes one read of the root, and searches only without a timely answer.

**Regressions.** For a while no takeover searched fully, and an independent reviewer (a model) showed that a failover then sealed 3 lost segments before
an intact one, or 33 before 100. The same change made a follower without a stream wait for an idle log after a repair. It now also continues once it has
passed the last segment that the search found. `tests/faults/test_log_fencing_and_repair.py` has both tests.

**Review.** An independent reviewer (a model) found that a polling follower, which read only the adjacent slot, missed two lost segments, and that
powers of two alone missed 50 intact segments after 66 lost ones. Polling now reads six slots. Fewer than
16 intact segments after over 64 consecutive lost ones could still be missed, and a polling follower missed 3 lost ones before an intact one.

**Second fix.** The rejected [listing](bug-false-not-found-ends-log.md) replaced the searches and their costs. It sees every later object, on each poll.

**Not detectable.** The loss of a segment after whose storing nothing else was written: the store then equals one in which that PUT never
arrived.

**Test.** `test_restart_after_lost_segments_*`, `test_copy_names_a_lost_segment_*` and `test_follower_that_applied_a_damaged_segment_*` in
`tests/faults/test_log_damage.py`, and `test_latest_read_includes_acknowledged_writes_or_is_refused` in `tests/faults/test_log_fencing_and_repair.py`.
