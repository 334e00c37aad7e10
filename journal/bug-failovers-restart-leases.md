# Every failover restarted all leases

**Found by** the project's own journal, and reproduced by an independent tester (a model).

**Symptom.** With a switchover every 7 s, a killed export with a lease of 10 s postponed a purge for as long as the switchovers went on.

**Cause.** The timers existed only in the primary's memory.

**Fix.** While an import or export is open, the primary saves its elapsed time in the object `leases`, after each quarter of the term's age, between 0.5 and 30 s. Its successor
continues a timer if the lease is unchanged. An old or missing object only prolongs a lease.

**Rejected.** Timestamps would count an outage against a client that cannot renew, and depend on clocks. Log records would make an idle database write checkpoints.

**Cost.** One GET per takeover, and a small PUT every 30 s while a lease is open.

**Test.** `LeaseTest.AbandonedLeaseExpiresDespiteFrequentFailovers`.
