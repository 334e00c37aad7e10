# `fstore history --keep` deposed a new primary

**Found by** reading the code, after a report of an independent tester (a model).

**Symptom.** If a shorter window was set during a failover, the new primary lost its term at once, and writes paused for a second failover.

**Cause.** Without a primary, the command removes the history itself and ends the term. When a candidate's claim came first, it repeated the update on the new root,
although it had never found that term's primary absent.

**Fix.** It ends only the term that it has watched for its whole 5 s. After a claim it waits for the new primary.

**Cost.** The command can take 5 s longer.

**Test.** `test_shorter_window_does_not_depose_a_candidate_that_has_just_claimed_its_term` in `tests/integration/test_history_window.py`.
