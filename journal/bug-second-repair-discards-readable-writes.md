# A second repair discarded readable writes

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A repair truncated the log, and the store later lost the catalog that it had written. The second repair offered only to discard every write since the first, although an earlier checkpoint and all segments were readable.

**Cause.** A truncating repair continues the log in a later term, after unused slots. From an earlier checkpoint, `SurvivingLog` stopped at the first discarded slot.

**Fix.** At the last position that a repair has kept, the walk continues at the seal of that repair's term. Nodes cannot follow that jump, so the second repair copies the segments to its own term, as after a truncation.

**Cost.** That plan still needs `--accept-data-loss`, with the true end of the log as its last position. Like every truncation, it ends the copying to an existing standby.

**Test.** `test_second_repair_keeps_the_writes_after_a_lost_catalog_of_the_first`.
