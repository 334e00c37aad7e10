# A restarted node downloaded the purged rows of an import again

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** A cache file had none of 500 rows after the purge, and all of them after a restart.

**Cause.** A new process listed the packs of each committed import whose lease had not expired, and staged them, also those that only the history held.

**Fix.** A listing counts only if the import is still open when it returns. The packs that the last listing missed are known from the commit's record or checkpoint anyway.

**Cost.** None.

**Test.** `test_restarted_node_does_not_download_a_purged_import`.
