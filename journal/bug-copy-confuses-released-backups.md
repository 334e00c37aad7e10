# A copy could not be updated from a second backup if 0.3.0 began both

**Found by** an independent tester (a model) who reviewed the changes since 0.3.0.

**Symptom.** The run failed with "a copy of another database with the same id, or the source is damaged".

**Cause.** The claim tells sources apart by their key namespace, which is 0 for both. Their own packs have equal ids.

**Fix.** For a copied source with the namespace 0, the claim has a hash of the source's bucket and prefix instead.

**Cost.** A change of the source copies all packs again. The run is still refused if the two sources have the same bucket and prefix on different stores, or if 0.3.0 made the previous run.

**Test.** `test_copy_alternates_between_two_released_backups`.
