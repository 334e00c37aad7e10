# Small writes waited 30 s for free memory

**Found by** an independent tester (a model) of the server.

**Symptom.** During two slow uploads of one tenant, another tenant's puts of 4 KB timed out waiting for memory.

**Cause.** `MemoryQueue` woke no waiter while a client exceeded its share, even if a release had made room for that waiter.

**Fix.** Every release grants what now fits. Each tenant has a lower bound of its waiters' sizes, so a release that helps none of them visits none.

**Cost.** A release visits each waiting tenant.

**Test.** `ReleaseWakesWaitersWhileAnotherTenantExceedsItsShare`.
