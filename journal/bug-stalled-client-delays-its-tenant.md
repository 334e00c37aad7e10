# One stalled client delayed its tenant's large requests by 5 s

**Found by** the manual, which listed it as a limit.

**Symptom.** While a client did not receive its reply of 60 MiB, its tenant's scan of 10 MiB waited until the node had closed that client.

**Cause.** The bytes of the one client that may exceed the limit counted toward its tenant's share, although the bound on memory concerns only the other clients.

**Fix.** They no longer count. While they are held, the tenant's other large requests get half of the queue instead of three quarters.

**What failed.** With the whole share, `EndlessPipelinesTakeTurns` starved clients: incomplete requests kept the share full, so even small ones needed the right to exceed it, and they rank first.
Letting only the first or the oldest waiter ignore the excess did not change that.

**Limit.** Memory is finite, so several stalled or slow clients still fill their own tenant's share. Stalled ones are closed after 5 s.

**Tests.** `SessionMemory.LargeRequestsDoNotWaitForAStalledClientOfTheirTenant` and `ClientThatExceedsTheLimitLeavesItsTenantHalfOfIt`.
