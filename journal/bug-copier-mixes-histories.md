# The copier mixed two histories in a standby

**Found by** an independent tester (a model) of the standby.

**Symptom.** The source was rolled back to before its last change of primary. Once its checkpoint id had caught up, a restarted copier stored its root over the standby's manifests.
The standby then had a state that neither history ever had.

**Cause.** The next primary used the standby's term again, and with it the names of its checkpoints and segments. The checks compared those names, or applied only to a later term.
The gap that showed the rollback was in a manifest with an id below the standby's, which the copier did not read.

**Fix.** `SourceLineage` holds all checks, and they compare positions and contents. The copier applies the source's later manifests only if the source's manifest of the standby's checkpoint equals
the standby's. If either is gone, it reads the full catalog, and checks every gap. It checks the gap of each segment too, and does all that before its first write. An intact object with
other contents under the same name is a proof as well.

**Cost.** Two more GETs for each step with a new checkpoint.

**Limit.** If neither history has a write after the rollback and the source no longer retains the standby's checkpoint, only the sizes of their packs tell them apart.

**Test.** `test_copier_refuses_a_source_that_has_used_its_term_again`.
