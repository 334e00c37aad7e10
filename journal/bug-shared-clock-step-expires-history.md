# A step of a clock that the store shares expired the history

**Found by** an independent tester (a model).

**Symptom.** The wall clock of the store and the nodes was two windows ahead for a few seconds. A takeover or a refused PUT in that time deleted all history
before the newest kept checkpoint.

**Cause.** Each term, and each collector of a full store, took the [ages](bug-wrong-clock-expires-history.md) from the store's current time, although the
process had seen that clock before the step.

**Fix.** Each read of the root records the `Date` header minus the monotonic clock. `CheckpointAges` limits the store's time to the monotonic clock plus
the lowest such offset, so no forward step during the life of the process counts.

**Cost.** If the store's clock was behind and has been corrected, a process that saw both keeps history longer after its takeover: by that error, and at most one
window. A shorter `--keep` can then time out until that node restarts.

A process that *starts* while both clocks are ahead has [a fix of its own](bug-start-during-clock-step-expires-history.md). Since that fix, this one and its cost
apply only before stored format 4.

**Rejected.** Counting ages only up to the newest time in the history. A primary that runs during the step stores a wrong time there, so the loss remains under
writes. An idle database that restarts once per window would never erase purged rows, and its primary would not apply a shorter `--keep`.

**Test.** `test_history_survives_a_forward_clock_step`.
