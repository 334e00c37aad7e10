# A deposed primary revoked a live import of its successor on a full store

**Found by** the simulation, in one of 100,000 seeds (2037), before the code was released.

**Symptom.** A pack of an open import was deleted. The successor refuses the commit of such an import with "was discarded", because the open marker is deleted
first, so no committed data is lost. The same code releases the packs of a live export, which then fails on a missing pack.

**Cause.** The [collector of a full store](bug-ended-lease-keeps-store-full.md) releases a lease whose end the primary has sequenced: one that the engine has and the
sequencer lacks. After a switchover with writes in flight, the old primary keeps its sequencer and its collector for up to 3 s, while it looks for the seal. In that time
its engine can load a checkpoint of the successor, with leases that the sequencer has never had. The sequencer can also expire a lease that the successor has renewed.

**Fix.** `publish_ending_leases` reads the root after it has computed the set, and passes the set to the collector only if the root still has the primary's term.

**Cost.** One GET of the root when a lease ends on a full store.

**Tests.** `FullStoreLeaseTest.DeposedPrimaryDoesNotRevokeImportThatItsSuccessorRenews` has the renewed lease. Only the seed showed the lease from a successor's checkpoint.
