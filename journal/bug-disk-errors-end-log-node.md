# One unreadable sector, or a full btrfs, ended a log node

**Found by** an independent tester (a model) of platform faults.

**Symptom.** A log node with one unreadable block exited at each start, so no primary started after a power loss. On a full file system that copies on write, a running one exited instead of reporting `full`.

**Cause.** The scan returned its first read error. Only the growth of the file tolerated `ENOSPC`, on the assumption that overwriting needs no space.

**Fix.** After a failed read, the scan reads that range block by block. A block that fails three times counts as damaged, and is zeroed. Above 256 such blocks the start still fails and erases nothing, because the device's data may be intact.
A write or an erasure that lacks space is repeated in full every second, and the log node reports `full` meanwhile.

**Cost.** Each frame is copied once more, so that its write can be repeated.

**Tests.** `LogMemberTest.UnreadableBlockHidesNoOtherFrameAndIsErasedAtTheStart` and `LogMemberTest.OverwriteWaitsForSpace`.
