# `fstore history` failed on an undeliverable segment of the history

**Found by** an independent tester (a model), as a lead.

**Symptom.** While the store answered 503 for the oldest segment, the summary failed, although later positions could be restored.

**Cause.** It read that segment to tell whether its checkpoint was deleted, and samples of the log to estimate its size.

**Fix.** After a failed read, a listing tells whether the segment exists. A failed sample takes the size of the previous one.

**Cost.** One listing for each failed read.

**Test.** `test_history_is_summarized_although_its_oldest_segment_is_undeliverable` in `tests/faults/test_failing_reads.py`.
