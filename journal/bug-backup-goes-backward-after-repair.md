# A backup lost the writes that a repair had discarded

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A repair truncated the log, and the next primary crashed before its first checkpoint. A repeated `fstore copy` then exited with 0, and replaced the only backup of the discarded writes.

**Cause.** The copy refuses a backup whose position is in a gap of the source, but took the gaps only from the catalog and the log. The gap of a repair is in the root's origins until that checkpoint.

**Fix.** It adds the gaps of the origins, as nodes do.

**Test.** `test_copy_does_not_replace_a_backup_of_discarded_writes`.
