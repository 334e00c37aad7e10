# A recovered database kept the packs of an interrupted copy

**Found by** an independent tester (a model) who reviewed the changes since 0.3.0.

**Symptom.** A primary was started on a backup after a run of `fstore copy --position` had been killed. That run's packs stayed until a purge.

**Cause.** They are in another key namespace, which the garbage collector does not list.

**Fix.** The primary of a copy runs the purge's deletion after one retention period, and repeats it until it finds nothing. It reads the root before each 32 deletions, so a deposed
primary deletes nothing of a later database in the prefix. A duplicate is left to the purge: the tool that made it may have overwritten another database's root.

**Cost.** One further listing of the packs in each term of a database that began as a copy.

**Limit.** What a suspended run writes after the last listing stays until the next term or purge.

**Test.** `test_primary_collects_the_packs_of_an_interrupted_run`.
