# After a power loss, a primary needs all three log nodes

**Found by** reading the design. It is open.

**Symptom.** If all machines restart and one log node stays down, no primary starts until that address answers, if only with an empty disk.

**Cause.** One disk may be an old image, or may have dropped synced writes. Suppose that a batch was committed on A and B, that B is down, and that A has such a disk. Then A and C reply exactly as they would if the batch had never been sent.

**Why it stays.** No message or file on A and C tells the two cases apart, since an old image also has the old version of any marker. A marker in the store would need a PUT for each commit, which log nodes exist to avoid.
Trusting restarted members would turn this wait into a silent loss of acknowledged writes. The operator can make that choice, by starting an empty log node at the missing address or with `fstore log --recover`.

**Test.** The expected failure `test_primary_starts_with_two_log_nodes_after_a_power_loss` in `tests/faults/test_log_node_recovery.py`.
