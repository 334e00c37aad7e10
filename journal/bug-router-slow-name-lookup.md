# One slow name lookup blocked all of a router's new connections

**Found by.** An independent tester (a model) of the router.

**Symptom.** While the lookups of a retired seed timed out, all requests of new clients failed.

**Cause.** One thread resolved every address.

**Fix.** A lookup no longer waits for those of other addresses.

**Cost.** More threads.

**Test.** `test_blocked_lookup_of_one_seed_delays_no_other_connection`.
