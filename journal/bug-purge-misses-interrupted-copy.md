# `fstore purge` missed the packs of an interrupted copy

**Found by** an independent tester (a model) who reviewed the changes since 0.3.0.

**Symptom.** On a database recovered from a backup, the purge reported the erasure while a pack still had the row.

**Cause.** A run of `fstore copy` that changes the key namespace had been killed before its root or its deletions. Only a later run deleted the other namespace, a primary ends those runs, and listings omit other namespaces.

**Fix.** On a database that began as a copy, the purge lists the stored keys and deletes the packs, checkpoints and hot sets of other namespaces. It reads the root again after the listing, so that it deletes nothing of a later database in the same prefix. The garbage collector still cannot address other namespaces, which is what makes a deposed primary harmless.

**Cost.** One further listing per purge of such a database. The objects occupy space until the first purge, for which `--dropped-only` suffices; 0.3.0 collected them.

**Test.** `test_purge_deletes_the_objects_of_an_interrupted_run*`.
