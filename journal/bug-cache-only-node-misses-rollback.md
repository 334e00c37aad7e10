# A cache-only node kept the packs of an undone checkpoint

**Found by** a model that read the code, and reproduced by another one.

**Symptom.** A cache-only node was paused during a rollback of the root and exactly 32 later checkpoints. It then counted a pack of the undone checkpoint as live.

**Cause.** It applied manifests if the root retained the next checkpoint id, although [its own id had been reused](bug-restored-root-reuses-checkpoint-ids.md).

**Fix.** Like other nodes, it reads the full catalog unless the root retains its checkpoint.

**Test.** `test_cache_only_node_that_missed_a_rollback_has_the_current_packs`.
