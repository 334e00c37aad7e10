# A resumed import replaced its tables twice

**Found by** an independent tester (a model) of the import.

**Symptom.** An importer was killed while its commit waited in the primary. The next one found the import open, and had another
`--threads`. The first commit took effect while it read its input, and it then committed a second import over a newer write.

**Cause.** With another fingerprint, the importer aborts the finished import and begins a new one. It discarded the abort's reply, "is committed".

**Fix.** A replacement begins a new import only if its own abort ended the earlier one. It also stops if the earlier import is open
but the store does not return its token, which was taken for another copy of the database.

**Cost.** If the reply to the abort is lost, the operator has to check the tables and delete `--resume-dir`.

**Test.** `test_a_commit_that_takes_effect_during_the_resumed_import_is_not_repeated` in `tests/faults/test_transfer_completeness.py`.
