# Checkpoint ids were reused after a rollback of the root

**Found by** independent testers (models) of failovers and of the core.

**Symptom.** After a late root update and a restart of the primary, open routed connections got `BEHIND`. A follower that was paused meanwhile answered `LATEST` with an
overwritten value, and lost an acknowledged increment once it was promoted.

**Cause.** The new primary continued from the old checkpoint id. The follower applied its manifests to another checkpoint with the same id. The check for that did not
cover a root from the replication stream, or one that retains only the successors of the follower's checkpoint.

**Fix.**

- A candidate that finds a manifest two or more ids after the root's writes the root's full catalog under an id above all of them, as a copy does.
  A single later manifest is normal after a failover, and its id is reused.
- Every observed root passes the check, so such a follower exits.
- A node applies manifests only if the root retains its installed checkpoint. Otherwise it reads the full catalog.

**Rejected.** Empty manifests for the skipped ids: their number has no bound, and every node would read them.

**Cost.** One full catalog in such a takeover. Until then, a follower that starts from the old root has the lower id.

**Test.** `tests/faults/test_restored_root_checkpoint_id.py`.
