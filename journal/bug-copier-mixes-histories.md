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

**Without writes.** If neither history has a write after the rollback, neither has a gap. A purge that was repeated in both wrote packs with the same names and sizes, and the standby kept the wrong bytes.
So if the source no longer retains the standby's checkpoint, and may have had a new primary, the copier compares the packs that both catalogs name. It lists both stores, reads the last 8 bytes of the packs whose ETags differ,
and refuses only after it has verified both whole packs. Comparing only the newest packs was rejected, since a later pack can be equal by chance. Between stores whose ETags never agree, such a resynchronization costs two small GETs for each pack.

**Tests.** `test_copier_refuses_a_source_that_has_used_its_term_again` and `test_copier_compares_the_packs_of_histories_without_writes` in tests/faults/test_reused_names.py.
