# A follower was ready with an empty disk, or unready with a full one

**Found by** an independent tester (a model) of followers and their disk caches.

**Symptom.** One stall of 0.5 s made a filling follower warm for good. A follower that started just after an import was warm with 1 to 11% of the packs. A restarted follower with a full disk was unready until a peer had filled its own.

**Cause.** A disk counted as unusable as soon as it was suspended or had failed to open, and warmth latched that. A checkpoint that listed an import's packs before the log did
left the fill idle. Prewarming waited for some disk to get a pack that had been released meanwhile.

**Fix.** A disk is unusable after 5 s, and a node whose unusable disk recovers is not warm until that is filled. A checkpoint with unknown imported packs restarts the fill. Prewarming waits only for live packs.

**Cost.** A node with an unusable directory is ready 5 s later. Readiness itself still latches, so such a node stays ready while a disk that has recovered is filled.

**Test.** `PackFillerTest.DiskCountsAsFilledOnlyAfterALongStall`, `CheckpointOfAnUnreportedImportRestartsTheFill`, `ReadinessTest.DiskThatOpensLateIsFilledBeforeItsNodeIsWarm`,
`PrewarmingDoesNotWaitForReleasedPacksWhileAPeerFills`, and three files in `tests/disk_limits/`.
