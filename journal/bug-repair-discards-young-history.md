# A repair of the root discarded a young history

**Found by** an independent tester (a model) of repairs.

**Symptom.** The root was lost before the first deletion of garbage after the history had begun. The repair printed `loss: none`, and no earlier position was restorable afterwards.

**Cause.** The last backup of the root had the window, but no kept checkpoint yet.

**Fix.** The collector stores a backup when the history gets its first checkpoint. That PUT can fail or come too late, and 0.5.0 does not send it. So a repair from a backup with a window
and no history also keeps the oldest complete checkpoint since that backup. It dates it at the first write after it, which is later than the primary would have.

**Cost.** One more backup of the root in the life of a history.

**Test.** `test_repair_of_the_root_keeps_a_young_history`.
