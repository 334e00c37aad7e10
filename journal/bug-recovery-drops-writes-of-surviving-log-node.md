# `fstore log --recover` dropped the writes of a slow or starting log node

**Found by** two independent testers (models).

**Symptom.** After an accepted loss, the successor continued without rows that the surviving log node had, and then erased them there. The survivor was still reading its file, or needed over 3 s to deliver one batch.

**Cause.** The candidate gave up after 3 s without a whole new batch, whatever the members' state. The command treated a silent member like a missing one.

**Fix.** The candidate gives up a batch only if each member either reports that it lacks it, or has been unreachable for 3 s since the loss was accepted. A member that accepts connections is reachable, also if it is silent or rejects the login.
`Transport::connect()` reports that case with a code of its own. The command waits for such a member for `--timeout`, and then refuses, which also protects a candidate of 0.5.0.

Naming the lost members in the root would need a new stored format, and would let an operator drop a member that has the rows.

**Cost.** A log node whose process runs on a hung disk blocks the recovery until the operator stops it.

**Tests.** `tests/faults/test_slow_log_recovery.py`.
