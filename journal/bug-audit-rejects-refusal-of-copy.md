# The audit took a documented refusal of `fstore copy` for a violation

**Found by** a full test run, in `test_restores_copies_and_purges_keep_the_guarantees --log-nodes`.

**Symptom.** The check `window` failed for a copy that began 0.1 s after the primary was killed.

**Cause.** The test was wrong. Without a primary, a copy cannot get the last writes from the log nodes, and [refuses](../docs/log-nodes.md), as in 0.5.0. A copy that succeeded there could lack acknowledged writes.
The checker allowed no such outcome, and few runs start a copy in that interval.

**Fix.** The refusal has its own code. It is allowed only for a copy without `--position` that overlaps a fault. The recorded history of the failure passes with that rule.

**Test.** `test_planted_violation_is_detected` plants the refusal outside a fault.

**Review.** An independent tester (a model) accepted the change. The rule could be stricter: it also allows the refusal during a follower's fault, and for an `--at` whose time is already stored.
