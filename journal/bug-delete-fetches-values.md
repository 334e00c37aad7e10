# `DEL` of many large values never committed

**Found by** an independent tester (a model) of the string commands.

**Symptom.** Flask-Caching's `clear()` of 30,000 pages of 100 KB downloaded values until the write timeout, in every attempt. The error blamed the store.

**Cause.** Every condition looked its row up with the value, although `DEL`, `SETNX`, `SET ... XX` and `ROW.CAS ... ABSENT` need only its existence and its deadline.

**Fix.** If such a lookup misses a large leaf, it is repeated as a scan of one key without values, which stops at the leaf's parent. A flag in the batched lookup would have added a branch to every cached read.
The error of a timeout now says so. `EXISTS`, `TYPE` and `TTL` still fetch the value.

**Test.** `test_writes_that_need_only_existence_do_not_fetch_large_values` in `tests/integration/test_old_values.py`.
