# A takeover from log nodes did not finish with a long log or a large batch

**Found by** four independent testers (models).

**Symptom.** Candidates deposed each other while they read, a batch that needed over 15 s was requested again without end, and a candidate's memory rose to three or four times the log.

**Cause.** The candidate read every batch since the checkpoint from all three members into one vector, with a fixed timeout for each read and without reporting progress. It joined all of them before the first upload.

**Fix.**

- A read lasts as long as its connection, which requests for the member's state keep alive. Received bytes count as progress in the candidate's heartbeats. Those of a repeated transfer do not.
- A read goes to the member that delivered the last one, and to another after twice that read's duration. A hedge that watches only for silence would stay on a member that is merely slow.
- If the first reply has only stored batches, a binary search finds the first slot that the store lacks. It uses ordinary reads, so it works with log nodes of 0.5.0.
- Segments are joined, stored and applied in a window of 64 MiB.

Storing batches before the end of the tail is known needs one new rule. An uncommitted batch in the store is visible to followers, while the old primary could still certify a lower position. So no batch is returned until so many members are sealed that it cannot.
A segment that ends within its slot is still stored only with proof of the end.

**Measured** once on a loaded machine, with the page store's profile `s3` and three promotable followers: 961 MiB of unstored log on links of 40 MB/s, which need 25 s, were recovered in 41 s and in the first candidate's term.
Its peak memory rose from 1,135 to 1,349 MiB. An ordinary failover took 0.31 to 0.42 s in three runs, against 0.38 to 0.41 s before.

`test_first_candidate_recovers_a_long_log --long` repeats that with 960 MiB, since writes stop just below 1 GiB. In two runs at a load average of about 100 on 32 cores, the first candidate needed 38.4 and 37.3 s, where one link needs 25.2 s.
Its peak memory rose by 120 and 112 MiB from 1,325.

**Cost.** A hung disk on the first member delays a takeover by 100 ms. A batch that is much larger than those before it can still be sent by all three members.

**Tests.** `tests/cluster/node/generation_recovery_test.cc`, `tests/faults/test_slow_log_recovery.py`, and `QuorumClientTest.NoBatchIsReturnedWhileThePrimaryCanConfirmItsTerm`.
