# One valid `ROW.MGET` crashed the router

**Symptom.** A slow `ROW.MGET` whose count had about 9,190 leading zeros ended the router with SIGSEGV or `std::bad_alloc`. Found by an independent tester (a model) of the router.

**Cause.** For its `SLOWLOG`, the router parsed the first 9,216 bytes of the stored request again, ignored that they were incomplete, and indexed the arguments.

**Fix.** The router records the command, and the ranges of the first table and key, while it stores the request. Checking the size would have ended the crash, but left a second parse that has to agree with the first.

The other indexes, `front()` calls and checks in `src/router` and in `LinkSession` were read for the same mistake. The only further one is in [the early refusal](bug-router-crashes-on-early-refusal.md).

**Test.** `test_slow_read_with_a_padded_count_is_logged` in tests/integration/test_router_limits.py.
