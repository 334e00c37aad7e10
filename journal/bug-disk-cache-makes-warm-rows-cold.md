# A follower with a disk cache refused rows that it had in memory

**Found by** an independent tester (a model) of adoption, before the release of the change that caused it.

**Symptom.** The store answered GETs of packs with 503. After 12 s a follower adopted the checkpoint without its new pages, and reads of recently written tables then got `UNAVAILABLE`. A follower without a disk cache served them all.

**Cause.** A node whose disk holds the database [reads new pages from the packs](adoption-cost.md) instead of rebuilding them from its log. It predicted that the packs would arrive from the disk's coverage alone, which a few missing packs
hardly lower in a large database. So each attempt repeated the wrong prediction, and the last one committed.

**Fix.** After a failed warming, the further attempts of that adoption rebuild the pages, as a node without a disk does. An attempt that has relied on the disk and failed is always repeated, whatever the error and the size of the overlay.

**Test.** `UndeliveredPackTest`, with failing and with stalled requests.

**Cost.** None without a fault. With one, such an adoption makes one more attempt.
