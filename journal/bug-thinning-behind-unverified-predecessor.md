# Thinning removed a checkpoint behind an unverified predecessor

**Found by** an independent tester (a model) of [verification in batches](bug-thinning-reuses-outdated-verification.md), which caused it.

**Symptom.** Of the kept checkpoints P, A and B, A had lost its manifest. After one false 404 for the first segment of P, the primary kept A and thinned B. The positions after B became unrestorable.

**Cause.** A batch verifies A and B only against P. The result for B was accepted if P was readable, even if A stayed between them.

**Fix.** `HistoryPolicy` passes the checkpoint that would precede a candidate, and `HistoryKeeper` requires that it is the verified one.

**Cost.** A candidate whose predecessor has changed is verified again.

**Test.** `test_checkpoint_after_a_damaged_one_stays_if_the_damaged_one_stays`.
