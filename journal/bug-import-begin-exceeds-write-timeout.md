# IMPORT.BEGIN replied after the write timeout

**Found by** the simulation, in one of 100,000 seeds (96056), before the code was released.

**Symptom.** An `IMPORT.BEGIN` that had waited for a checkpoint for most of the write timeout got its reply after that timeout.

**Cause.** The sequencer's deadline covers only the log record. The PUT of the [open marker](bug-ended-lease-keeps-store-full.md) follows it and had no deadline, so a
stalled PUT delayed the reply for as long as it lasted.

**Fix.** The primary waits for the marker only until the write timeout. It then replies that the outcome is indeterminate, as after a failed PUT.

**Cost.** The unused lease stays until it expires. It has no packs.

**Test.** `LeaseTest.ImportBeginRepliesWithinWriteTimeoutIfMarkerPutStalls`.
