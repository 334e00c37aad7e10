# A failed backup of the root was not retried

**Found by** a model that read the code, and reproduced by another one.

**Symptom.** The store refused the [backup of the root](bug-late-root-update-rolls-back.md) for some seconds. An idle database then had none, so it could not have recovered from a late root update.

**Cause.** The collector recorded the attempt as a backup. Only a deletion after a later checkpoint caused another one.

**Fix.** It retries every second, beside the deletions, while the stored root has its term.

**Cost.** One GET and one PUT a second while the store refuses the backup.

**Open.** Deletions do not wait for the backup, since only they can free a full store.

**Test.** `test_failed_backup_of_the_root_is_retried_without_further_deletions`.
