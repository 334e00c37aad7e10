# `inspect --verify` discarded damage when a kept checkpoint was thinned

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The verification saw a lost segment of the history, and exited with 0. An export of the next position failed, and a second verification exited with 3.

**Cause.** It discarded all findings from a kept checkpoint to the next if that checkpoint had left the root meanwhile. That is right for expiry. After thinning,
an earlier checkpoint needs the same log, and the packs that it attaches.

**Fix.** If an earlier checkpoint is still readable, only the findings on catalog objects and on packs that primaries wrote are discarded. Any of those that
another kept checkpoint needs are checked with that one. Missing catalog objects no longer count toward the limit of 1,000 damaged segments.

**Cost.** None.

**Test.** `test_lost_segment_after_a_checkpoint_that_leaves_during_the_verification` in `tests/integration/test_inspect_history.py`, for thinning and for expiry.
