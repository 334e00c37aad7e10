# After a store outage of 4 s, a fifth of a tenant's writes failed for as long as its load lasted

**Found by** an independent tester (a model) of the system's limits.

**Symptom.** Four closed-loop clients, which merges had paced without a failure, got `UNAVAILABLE` for 17 to 21% of their writes, with no decline in 32 s.

**Cause.** A tenant counted as overloading once 1,024 writes had waited, one for 2 s. It stayed so while any write in 10 s would have waited at all, as those of a paced client always do.

**Fix.** The state ends after 3 s, once a checkpoint has been adopted. Only the original condition starts it again.

**Cost.** In a lasting overload, the tenant's writes alternate between waiting for about 2 s and being refused at once for about 3 s. Other tenants' writes on the same connections wait with them.
A shorter wait cannot tell the overload from a closed-loop client with a deep pipeline.

**Test.** `OverloadTest.RefusalsDoNotProlongTheOverload`.
