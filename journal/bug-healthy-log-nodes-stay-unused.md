# Rolling restarts and large transactions kept healthy log nodes out of use

**Found by** two independent testers (models).

**Symptom.** After five restarts, one at a time, a restarted member was neither admitted nor dropped for up to 90 s, and the loss of the primary's zone then left no primary.
Transactions that took over 0.5 s to reach the log nodes moved all commits to the store for as long.

**Cause.** Every opening doubled a delay that blocked all switches except the one to the store. The timeout of a member was the same for a batch of any size.

**Fix.** The delay now keeps out only what it is meant for: a process that has itself failed, and the pause of a return from the store. A member is dropped, or replaced by a spare or a restarted process, at any time.
The delay is at most a minute with its jitter. A connected member gets additional time for its next batch, at 10 MB/s.

Counting sent bytes as progress would not cover the time in the kernel's buffers and in the sync, and log nodes of 0.5.0 report only whole batches.

**Cost.** If two members hang during a batch of 60 MB, writes move after up to 3.5 s instead of 0.5 s. A member whose connection closes is noticed as before.

**Tests.** `tests/cluster/node/member_admission_test.cc`.

**Review.** An independent tester (a model) silenced two log nodes during a record of 110 MB. Their 11 s exceeded the write timeout, so other clients' writes were indeterminate. The allowance is now at most 3 s,
so a batch that needs longer on two links commits in the store. The test is `tests/faults/test_large_batch_on_silent_log_nodes.py`.
