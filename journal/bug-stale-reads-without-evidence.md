# Stale reads on a second connection, and after a hidden pause (open)

**Found by.** A review of the documented limits. The tests below reproduce both on real processes.

**Symptom.** A session that alternates between open connections without `AFTER` reads a new value and then an old one. A partitioned follower whose clock omits a pause of 3 s
serves `MAXSTALE 2000` without a write that is 3 s old.

**Cause.** Nothing tells a node that two connections are one session. The clock is the only local evidence of elapsed time.

**Fix.** None is possible while a node answers from its own state. In both cases its messages and clock readings equal those of an execution in which the old value
is the right answer: two independent clients, or no pause. Only a round trip for every read tells them apart. That is `LATEST`, and as the default it would end the promised reads
during a store outage.

**Cost and limits.** `AFTER` prevents the first, and the Python client always passes it. `LATEST` prevents both.

**Tests.** `tests/integration/test_consistency_limits.py`, with one case of each that is expected to fail.
