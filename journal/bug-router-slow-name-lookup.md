# One slow name lookup blocked all of a router's new connections

**Found by.** An independent tester (a model) of the router.

**Symptom.** While the lookups of a retired seed timed out, all requests of new clients failed.

**Cause.** One thread resolved every address.

**Fix.** The router shares the nodes' `AddressResolver`, which has four threads and needs none for a numeric address. A thread per
address was tried first, but creating its event loop aborts the process if no descriptor is free.

**Cost.** Three more threads. Four slow names at once still delay other names.

**Test.** `test_blocked_lookup_of_one_seed_delays_no_other_connection`.
