# A repair soon after a full catalog continues from the start of the history

**Found by** a full test run, in `test_lost_pack_does_not_rewind_the_repair_of_a_root`.

**Symptom.** With the root and a pack lost, the plan continued from checkpoint 0. It lost nothing, but nodes then need memory for the whole history's log.

**Cause.** `choose_state()` compares four readable states before it skips the history's checkpoints. The test failed in all 44 of 160 runs whose newest checkpoint was 10, and in none of those with 11 to 13.
Checkpoint 8 has a full catalog, so the likely cause is that the ones before it cannot be rebuilt, which makes checkpoint 0 the fourth.

**Fix.** The rule for the history's checkpoints also applies to one that is four or more ids before the best state, whatever the count. Applying it to every kept checkpoint was rejected:
one of the four newest may be kept too, and recovers a pack that only the later ones lack.

**Tests.** The test above left the number of checkpoints to a race, and now waits for its first one, with the same assertions. `test_repair_soon_after_a_full_catalog_continues_from_the_newest_checkpoint` shows this bug.
