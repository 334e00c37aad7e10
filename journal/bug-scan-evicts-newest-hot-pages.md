# A scan evicts the newest pages of the hot set (open)

**Found by** an independent tester (a model) of the caches.

**Symptom.** One scan evicted the 4 MiB of the hot set that were fetched last, however often they had been read.

**Cause.** Without further misses, pages stay in the entry queue, and `trim_entry_queue()` discards their hits.

**No fix was attempted.** The pages are fetched again, and answers stay right.

**Test.** `tests/integration/test_scan_evicts_hot_set.py`, an expected failure.
