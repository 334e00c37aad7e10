# A repeated `fstore upgrade` failed on a full store

**Found by** an independent tester (a model) of recent fixes.

**Symptom.** On a database of format 4 whose store refused PUTs, the command exited with 1.

**Cause.** It always ran the store check and stored a [backup of the root](bug-root-repair-undoes-settings.md), in case an earlier run had not.

**Fix.** It writes nothing if the backup with the highest name belongs to this database and has the format. Without such a backup it still needs to write.

**Test.** `test_repeated_upgrade_succeeds_on_a_full_store`.
