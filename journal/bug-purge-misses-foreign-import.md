# A purge left the packs of an import that the database had not begun

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The original began a restore while an S3 tool duplicated it. A purge of the duplicate reported the erasure, although that restore's packs had the rows.

**Cause.** The collector and the purge spare the packs of a lease id that no checkpoint has issued, since that import may just have begun.

**Fix.** The purge lists the packs before its checkpoint. If that checkpoint lacks one of their lease ids, it begins and ends exports up to that id, and the collector then deletes
the packs as those of any closed lease. Deleting them directly would race with an import that gets the id.

**Cost.** One more listing of the packs for each purge. If such packs exist, the purge needs the right `export`.

**Test.** `test_purge_erases_the_packs_of_an_import_that_the_log_lacks`.
