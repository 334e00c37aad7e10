# A delayed switchover left writes indeterminate

**Found by** an independent tester (a model) of failover.

**Symptom.** With 503 for root PUTs for 4 s, `PROMOTE` replied `OK`, and 2 to 32 writes got `INDETERMINATE`.

**Cause.** The primary resumes writes after 3 s, and the claim took effect later.

**Fix.** A primary that was asked for a switchover looks for its successor's seal, for up to 3 s, before it steps down. It acknowledges the
writes before the seal, and refuses the others with `READONLY`.

**Rejected.** Renewing the suspension, with which a candidate that can never claim would stop all writes. Abandoning the claim, since a PUT
that was sent cannot be withdrawn.

**With log nodes.** An independent tester (a model) of the log nodes then got 8 to 15 indeterminate writes. There the seal decides nothing: a successor can recover a batch that only one member has.
Asking the members would leave exactly those batches open. So the old primary stops sending, and reads the successor's segments from the sequence of its first uncommitted batch.
The first one with a gap, a cut or no records is the successor's own, and starts where the recovered log ends. Every successor writes one at once, also in 0.5.0.
The writes stay indeterminate if a third node takes over meanwhile, or if the first write of the old term is among them.

**Review.** An independent tester (a model) killed the successor before its first segment. The old primary then waited for `--write-timeout`, and nobody took over for 12 s.
It now stops waiting once the successor does not answer, also without log nodes.

**Cost.** The old primary steps down after the successor's first segment, and holds the writes until then. Each batch adds an entry to a queue.

**Tests.** `SwitchoverTest.ClaimThatTakesEffectAfterWritesResumedLeavesNoneIndeterminate`, `DelayedSwitchoverTest`, and `test_late_claim_on_log_nodes_decides_every_write`.
