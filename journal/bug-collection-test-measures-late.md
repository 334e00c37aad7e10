# The test of garbage collection's memory measured its baseline too late

**Found by** a developer (a model), in a run of the `release` stage at a load average of about 70.

**Symptom.** `test_rewriting_packs_of_padded_keys_takes_bounded_memory` waited 90 s for the packs to shrink to half of the imported bytes.

**Cause.** The test was wrong. Its pages compress so well that the imported packs count as small, and the primary starts to combine them at the commit.
The test listed them after the commit: they had 22.9 MB at once, and 12.1 MB two seconds later. Half of that is less than the 6.2 MB that stay live.

**Fix.** The test stages the import, lists its packs, and then commits. Its workload, timeout and limits are unchanged.

**Test.** With a pause of 5 s before the listing, the old form fails and the new form passes.
