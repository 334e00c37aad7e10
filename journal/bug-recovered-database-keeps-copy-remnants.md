# Open: a recovered database keeps the packs of an interrupted copy

**Found by** an independent tester (a model) who reviewed the changes since 0.3.0.

**Symptom.** A primary was started on a backup after a run of `fstore copy --position` had been killed. That run's packs stay until a purge.

**Cause.** They are in another key namespace, which the garbage collector does not list.

**Failed attempt.** The primary of a copy ran the purge's deletion after one retention period, and read the root before each 32 deletions. Another independent tester (a model) made it delete
the packs of a database that an S3 tool was copying over its prefix, with the root last. Nothing in the store tells those objects from the remnants, and lost data is worse than a leak, so it was reverted.

**Not built.** The object `copy` names the namespace of the last run, which would narrow the deletion. But an S3 tool that copies another backup of the same source brings its own `copy` before its packs and its root, so only the very first primary could trust it,
and a crash of that primary would leave the packs as now.

**Tests.** `test_primary_collects_the_packs_of_an_interrupted_run`, expected to fail, and `test_primary_of_a_copy_spares_the_objects_of_a_later_database`.
