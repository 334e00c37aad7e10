# A copier waited for a primary that had ended

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The source's primary ended while a standby was resynchronized, and had no successor. The copier then sent none of the stored log for a whole `--retry-timeout`, just when an operator would switch to the standby.

**Cause.** It ended its export lease before it went on, and retried that request. A plain copy delayed its root in the same way. If the primary ended before the checkpoint that has the lease, the copier also waited for that checkpoint.

**Fix.** Another thread ends the lease, so a successor still releases it. While a standby's copier waits for the checkpoint, it pings the primary every 5 s, and without a reply it copies without a lease, as it does at its start.

**Rejected.** One attempt to end the lease: each failover during a copy would hold garbage, and a purge, for `--lease`.

**Cost.** If a standby's copier restarts, exits or gives up the wait while no primary answers, its lease stays until it expires. A plain copy still exits only once the lease has ended or its retries have.

**Tests.** `tests/faults/test_copy_loses_primary.py`, and the expected failure `tests/known_issues/test_copier_abandons_its_lease.py`.

**A regression of this fix.** The rerun of an earlier tester's script showed that the copier now reported a current standby before the end of its lease was in the log. After a switch at that moment, the new primary kept the lease, and a purge
waited for it. The copier now waits up to 2 s for that end (`test_current_standby_does_not_inherit_the_lease_of_its_copier`, with `--long`).
