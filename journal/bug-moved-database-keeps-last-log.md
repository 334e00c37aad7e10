# Open: after a crash and a change of the store's address, the last log stays on the log nodes

**Found by** the project's own journal, as the cost of [protecting an original from its duplicate](bug-duplicate-erases-generation.md).

**Symptom.** All nodes crash, and start with another host or port of the same store. The new primary recovers the last generation but never deletes it, and `fstore purge` exits with 3.

**Why fstore cannot decide it.** Consider instead a bucket that is duplicated after the same crash, and a primary that starts on the duplicate. It reads the same objects and the same log nodes, and no node of the original runs in either case.
There, the generation is the only copy of the original's last acknowledged writes. A rule that erases it in the first case loses those writes in the second.

**Considered.**

- Erasing only the batches that the store had before the takeover. The original's store has them too, but the last 250 ms of a busy primary remain, so the purge still has to fail.
- Asking the old address. The generation has only its hash, and a store that does not answer proves nothing.

Only the operator knows that no original exists, and says so by replacing the log nodes' directories.

**Test.** `test_purge_erases_the_log_nodes`, an expected failure.
