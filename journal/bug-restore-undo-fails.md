# The documented undo of a restore did nothing, or was refused

**Found by** two independent testers (models), of the backups and of the promises.

**Symptom.** After a lost reply to its commit, a restore printed "at or before position N", and restoring N - 1 changed nothing. If the prefix had no
table before the restore, the undo was refused.

**Cause.** N was the end of the log at the retry, since a lease does not record its commit position. A restore refused every source without tables.

**Fix.** A tool reads the root before it commits. If a retry finds the import committed, it searches the log from that checkpoint for the record. Unlike a
new field in the lease, this works in all stored formats. `restore --replace` of an empty source drops the prefix's tables, except
with `--rename-prefix`, where a mistyped `--prefix` would drop others.

**Cost.** One GET for each commit. A later process, or one that cannot read the log, still prints "at or before"; `fstore history --prefix` has the position.

**Tests.** `test_a_commit_whose_reply_was_lost_can_be_undone` and `test_a_restore_into_an_empty_prefix_can_be_undone` in `tests/faults/test_tool_reports.py`.
