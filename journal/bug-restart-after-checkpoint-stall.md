# A restart after a long checkpoint stall exceeded 30 s

**Found by** an independent tester (a model) of the core.

**Symptom.** After pack PUTs had failed for 32,000 segments, a restart took 59 s with the profile `s3`.

**Cause.** Only bytes limited the log after the checkpoint, and it was read 64 segments at a time.

**Fix.** The window grows to 512 small segments. A cut is due after 10,000 segments, and writes are refused at 40,000.

**Cost.** At 80 segments a second, writes stop after 8 minutes without a checkpoint, even if the overlay has space.

**Test.** `LongLogTest.NodeStartsWithinThirtySecondsAfterAnyCheckpointStall`.
