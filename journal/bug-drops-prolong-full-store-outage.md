# After one refused PUT, drops kept all other writes refused

**Found by** an independent tester (a model) that checked recorded histories.

**Symptom.** The store answered one PUT with 507. With a `TABLE.DROP` every 2 s, other writes were refused for the whole retention period instead of 4 s.

**Cause.** The primary took 4 s without a change of the root for the end of the work that frees space. Drops stay allowed, and each caused a checkpoint.

**Fix.** Only two kinds of checkpoint count: those that cover the log from the time of the refusal, and those that rewrite sparse packs or release dropped pages.

**Test.** `tests/faults/test_drops_on_full_store.py`.
