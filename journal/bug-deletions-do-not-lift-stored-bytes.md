# Deleting rows did not lift `stored-bytes`

**Found by** an independent tester (a model) of the server.

**Symptom.** A tenant at its limit deleted its twelve large rows, and its puts stayed refused.

**Cause.** Deleted rows count until their run is merged. The run was too small for that, and the refused puts could not enlarge it.

**Fix.** The checkpointer merges all runs of a tenant that has reached its limit, as it does for a purge. A better estimate of the bytes that a deletion hides would have needed the base's interior pages, and changed what followers repeat.

**Cost.** At the limit, each checkpoint with deletions of that tenant is followed by a merge.

**Tests.** `tests/integration/test_stored_bytes.py`.
