# After one pause, a follower's disk stayed behind for as long as the writes lasted

**Found by** an independent tester (a model) of the system's limits.

**Symptom.** Clients appended 100 MiB/s, and a follower was paused once for 3 s. Its disk then stayed at 76% of the packs. `fill_remaining_bytes` was 0 throughout.

**Cause.** One late adoption made the disk "refusing" for 5 s. In that state each new pack that did not fit into the buffers became a backfill, and renewed the state.
Backfills ran one or two at a time, which was slower than the writes.

**Fix.** Such packs stay urgent, and the fills no longer depend on that state; see [the fill queue](fill-queue.md). `fill_remaining_bytes` also counts what a filled disk has missed, if that fits.

**Test.** `FillQueueTest.DiskThatFellBehindCatchesUpWithoutBackfills`, `PacksOfSkippedCheckpointsAreUrgent`, and `tests/disk_limits/test_disk_cache_catch_up.py`.
