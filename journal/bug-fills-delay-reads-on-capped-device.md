# New packs and a peer's fill delayed the reads of a capped device

**Found by** an independent tester (a model) of followers and their disk caches.

**Symptom.** The read p99 was 14 to 25 ms on a device of 40 MB/s that was 72% busy with reads and new packs. It was 25 ms on an almost idle device from which a peer filled its disk.

**Cause.** A checkpoint's packs were written in a burst, which emptied the device's token bucket. A peer's fill had up to 2 MiB of reads in the device, on another thread than the clients' fair queue.

**Fix.** New packs are spread over a second. A backfill tells its source that it is one, and gets one request of 64 or 128 KiB at a time there while clients read. [The fill queue](fill-queue.md) has the measurements.

**Cost.** New packs stay in memory for up to a second. A node of 0.5.0 does not mark its backfills, so they still delay their source.

**Test.** `FillQueueTest.NewPacksAreWrittenEvenlyWhileClientsRead`, `DiskQueueTest.BackfillsOfPeersEnterTheDeviceOneAtATimeWhileClientsRead`, and `tests/disk_limits/test_reads_beside_*.py`.
