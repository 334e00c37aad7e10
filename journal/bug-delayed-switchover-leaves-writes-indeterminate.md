# A delayed switchover left writes indeterminate

**Found by** an independent tester (a model) of failover.

**Symptom.** With 503 for root PUTs for 4 s, `PROMOTE` replied `OK`, and 2 to 32 writes got `INDETERMINATE`.

**Cause.** The primary resumes writes after 3 s, and the claim took effect later.

**Fix.** A primary that was asked for a switchover looks for its successor's seal, for up to 3 s, before it steps down. It acknowledges the
writes before the seal, and refuses the others with `READONLY`.

**Rejected.** Renewing the suspension, with which a candidate that can never claim would stop all writes. Abandoning the claim, since a PUT
that was sent cannot be withdrawn.

**Test.** `SwitchoverTest.ClaimThatTakesEffectAfterWritesResumedLeavesNoneIndeterminate`.
