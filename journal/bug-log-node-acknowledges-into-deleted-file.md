# A log node acknowledged writes into a deleted file

**Found by** an independent tester (a model) that followed up reports about other systems.

**Symptom.** After its directory was deleted, a log node went on acknowledging, and `fstore log` showed no problem. With all three directories deleted, a later power loss lost acknowledged writes.

**Cause.** The file was opened once, and never compared with its path.

**Fix.** The log node compares the device, the inode and the size every 100 ms, and before it zeroes blocks, since growth would hide a truncation. On a difference it exits with 1. The primary then drops the member, or commits in the store.

A check before each acknowledgment would put a path lookup into every commit, and a deletion just after it would lose the same write.

**Test.** `tests/faults/test_deleted_log_file.py`.
