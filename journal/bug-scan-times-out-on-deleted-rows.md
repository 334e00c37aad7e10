# A scan timed out while it passed deleted rows

**Found by** an independent tester (a model) of the storage engine, as a lead.

**Symptom.** After 990,000 deletions, `ROW.SCAN ... LIMIT 1` on a follower without a disk cache got `UNAVAILABLE` until the merge had finished.

**Cause.** A scan fetches the leaves that unmerged deletions hide, and only rows that it returned renewed its fetch timeout.

**Fix.** Deleted rows renew the timeout too. The scan still fetches those leaves: a parent does not tell whether a leaf has other keys than the deleted ones.

**Cost.** Such a scan takes as long as a scan of the deleted rows would, instead of failing after 5 s.

**Tests.** `UnmergedDeletionsTest`.
