# A shorter `--keep` did not free the log after the newest kept checkpoint

**Found by** the project's own journal.

**Symptom.** On a store that refused every PUT, only `--keep 0` deleted that log.

**Cause.** The tool did not try: under its stored window, the primary need not keep its newest checkpoint, and gave it a time that left the deleted one in the window.

**Fix.** The tool now applies the nodes' rule. The primary keeps a checkpoint with the [time of its publication](bug-freed-checkpoint-blocks-times.md). While the store is full, it
probes the first segment of the newest kept checkpoint before each publication, and keeps its stored checkpoint first if that is missing.

**Cost.** One GET per publication on a full store.

**Limit.** On another machine than the last primary's, the time for which the store was full before the command [does not count](bug-start-during-clock-step-expires-history.md). There, the command frees that log only with a
window below half of its `--retry-timeout`.

**An unpublished checkpoint.** That limit applied on every machine if the store had the manifest of one, whose age no root records. Its `Last-Modified` alone would bring back the loss under a clock step.
The collector now takes the later of two times: back from the store's `Date`, and forward from the manifest of the root's checkpoint, whose age the root has. A step forward spoils only the first, and a step back only the second.
Both are too early only if the store's clock was behind just for that manifest. It costs one GET. The tests are `test_short_window_deletes_the_log_before_an_unpublished_checkpoint` and
`test_step_of_the_store_clock_does_not_age_an_unpublished_checkpoint`.

**Test.** `test_short_window_deletes_the_log_after_the_newest_kept_checkpoint`.
