# A slow disk cache stopped adoption, and then the log

**Found by** an independent tester (a model) of followers and their disk caches.

**Symptom.** With 30 MiB/s of writes and a disk that took 10, a follower was up to 14 s stale and restarted from a checkpoint every 20 s. A primary accepted only 8 MiB/s.

**Cause.** An adoption waited for a pack that no peer held as long as the disk wrote anything each second, up to the warming deadline.

**Fix.** It waits 0.5 s for a disk that has kept up, and not at all for one that is behind; see [the fill queue](fill-queue.md).

**Cost.** While the only disk of a zone is behind, reads of its missing packs go to the store.

**Test.** `FillQueueTest.SlowDiskDelaysOnlyTheFirstAdoption`, `ExhaustedWriteBudgetDelaysOnlyOneAdoption`, and `tests/disk_limits/test_slow_disk_cache.py`.
