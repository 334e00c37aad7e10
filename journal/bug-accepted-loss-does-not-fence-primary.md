# An accepted loss does not fence the old primary

**Found by** reading the code. An independent tester (a model) reproduced it.

**Symptom.** After `fstore log --recover`, a paused or partitioned primary that reached two log nodes acknowledged writes that its successor lacked.

**Cause.** Only the seals of two members stop a primary that cannot read the root, and the command exists for the case that those are unreachable.

**Fixed for a paused primary.** The command refused only while the primary answered. It now also refuses while a process accepts connections at the primary's address without answering.

**Open for a partitioned one.** A primary that is cut off together with its log nodes receives exactly what it receives in an outage of the store, in which writes must go on. To the command, it looks exactly like a destroyed one,
for which the recovery must work. No rule can satisfy both. A lease on the root would end all writes some seconds into every outage of the store, and would make safety depend on clocks.
So the operator has to make sure that the primary is down, as the command and the manual say.

**Tests.** `test_loss_is_not_accepted_while_the_primary_is_paused`, and the expected failure `test_partitioned_primary_acknowledges_no_write_after_an_accepted_loss`, in `tests/faults/test_log_node_recovery.py`.
