# Tests of the change feed raced with checkpoints

**Found by** a whole test run on a loaded machine.

**Symptom.** `test_reply_ends_after_about_one_mebibyte` got `EXPIRED cursor 18 is before the history, which starts at position 37`.

**Cause.** The shared cluster of the integration tests has no history. A cursor that precedes a node's first `LOG.READ` is then valid only until the next checkpoint, as documented, and that came every 200 ms.

**Fix.** The tests of the feed share a cluster with a history. Their steps and assertions are unchanged.
