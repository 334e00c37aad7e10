# A primary on a very slow store never used its log nodes

**Found by** running the fault tests with log nodes.

**Symptom.** While reads of the root took a second or more, `fstore log --nodes` timed out, and writes kept committing in the store.

**Cause.** Before a switch, the primary checks that the store answers a read within 1 s plus twice the last poll's duration. It polls only while it commits on log nodes, so that duration stayed 0.

**Fix.** While writes commit in the store, the check has no timeout of its own. They wait for the same requests.

**Cost.** None.

**Test.** `QuorumLogTest.WritesMoveFromAVerySlowStoreToTheLogNodes`.
