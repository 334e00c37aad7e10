# A backup of a backup could not be updated (open)

**Found by** an independent tester (a model) of copies. Version 0.5.0 has it too.

**Symptom.** `fstore copy` refuses its own destination, if that is a backup of a backup whose first state was that of a promoted standby without a write or a running primary. Nothing is lost.

**Cause.** `find_initial_write()` follows the origins of the destination through the promoted database to its source. The updated first backup names the promoted database as its writer.

**Not attempted.** That comparison also keeps a copy from overwriting the backup of another database, and a wider one has had no review. A new prefix works.

**Test.** The expected failure `tests/known_issues/test_backup_of_backup_is_not_updated.py`.
