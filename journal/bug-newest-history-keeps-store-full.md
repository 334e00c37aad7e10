# The log after the newest kept checkpoint kept a store full

**Found by** an independent tester (a model).

**Symptom.** Inserts filled a quota within one interval between kept checkpoints. Writes were still refused after that log had left the window.

**Cause.** A kept checkpoint expires when its successor has left the window, and keeping a successor needs a PUT of the root.

**Fix.** The collector of a full store also takes the root's newest checkpoint as that successor, once the root and any manifest of a refused next checkpoint are
older than the window. Later positions then depend on that checkpoint, so the primary keeps a checkpoint that is due before it publishes the next one.

**First attempt.** The primary kept that checkpoint with the current time. The deleted one stayed listed for another window, and `inspect --verify` reported its log as
missing. It now gets the start of the window as its time.

**Cost.** On a full store, a checkpoint can wait for the list of held packs. Keeping the first checkpoint after an idle window takes one GET more.

**Open.** Stored format 3: a primary of 0.3.0 could publish the next checkpoint first, which would lose positions inside the window. `fstore history --keep 0` frees the space.

The fix [caused a bug](bug-freed-checkpoint-blocks-times.md), and did not cover [a shorter `--keep`](bug-short-keep-leaves-newest-log.md). Those fixes replaced its times.

**Tests.** `tests/integration/test_history_quota.py` and `HistoryTest.ExpiryOfTheNewestKeptCheckpointOnAFullStoreCostsNoLaterPosition`. The simulation's `history` check now
accepts the deletion of kept checkpoints on a full store once the newest checkpoint is older than the window.
