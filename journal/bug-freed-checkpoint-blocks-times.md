# A kept checkpoint that a full store had freed made times inside the window unreadable

**Found by** an independent tester (a model), as a regression of [freeing the newest history](bug-newest-history-keeps-store-full.md).

**Symptom.** `--at`, `fstore history --prefix` and `fstore inspect --verify` failed until a primary stored a root, or for a whole window if `--keep` raised it first.

**Cause.** The root still named the deleted checkpoint, and had no time for its newest checkpoint, from which those states can be read.

**Fix.** The root has the time of its newest checkpoint, and the primary keeps a checkpoint with the time at which it became due, or with that of its publication if its predecessor has lost its log. `fstore copy --at` falls back to the newest checkpoint, as
`--position` does. The two other commands omit the oldest checkpoints that are outside the window and have lost their first segments. `--keep` removes those from the root
before it raises the window.

**First attempt.** Every kept checkpoint had the time of its publication. An independent tester (a model) showed that this hid backward clock steps, so that `--at` returned a wrong
state instead of refusing (the two `test_time_*` tests of `test_history_clock_step.py`). The same tester found that the summary of `fstore history` still showed no history.

**Cost.** In that state, raising the window takes 5 s without a primary. `--verify` does not report a lost first segment of history that is outside the window.

**Tests.** `tests/faults/test_full_store_copy_in_window.py`.
