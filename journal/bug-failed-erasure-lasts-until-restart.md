# One failed write to the disk cache failed every later purge

**Found by** a review (a model's) of the disk cache.

**Symptom.** After one write of zeros had failed, each erasure of that node's cache returned the same error until the node restarted.

**Cause.** The range had left the set of stale ones, and could not be put back because a pack might have been written there meanwhile. So the error was kept instead.

**Fix.** An erasure keeps its ranges in a second set until the file is synchronized. Writes of packs subtract from both sets, and the next erasure repeats what is left.
A failed synchronization thus also repeats the writes.

**Test.** `ErasureTest.ErasureAfterAFailedOneOverwritesOnlyTheBlocksThatAreStillFree`.

With the fix reverted, it fails because the later erasure does.
