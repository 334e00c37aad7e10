# `fstore purge` never finished while a tenant at `stored-bytes` deleted rows

**Found by** an independent tester (a model) who reviewed the changes since 0.3.0.

**Symptom.** It exited with 1 after `--timeout`, with "merging tables: no progress".

**Cause.** The [merges at the limit](bug-deletions-do-not-lift-stored-bytes.md) and the purge share one count of forced runs. The checkpoint that brought it to 0 raised it again, so the purge never saw 0.

**Fix.** The checkpointer marks the purge's merge as finished before it forces the next one.

**Cost.** None.

**Test.** `test_purge_finishes_while_a_tenant_at_the_limit_keeps_deleting`.
