# The abort of a committed import reported success

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Once its `--lease` had passed, `fstore import --abort` of a committed import exited with 0, and the tables stayed.

**Cause.** The primary forgets a commit after one lease duration, and then reports the same state as for an aborted import.

**Fix.** For that state, the command looks for tables with the import's ids in the newest checkpoint. It still succeeds if all of them have been dropped, or if
no checkpoint was published for a whole lease.

**Review.** An independent tester (a model) showed that a lost manifest then ended the command before it had aborted its other ids. The search now follows all aborts.
An id that no import had can match tables of `TABLE.CREATE`, so the error says "committed or unknown".

**Test.** `tests/integration/test_import_abort.py`, ported from the tester's script, fails without the fix.

## The log decides

A later tester (a model) showed both remaining cases. The command now replays the log from the last checkpoint before the end of the import, as a repeated commit does, and looks at the record that ended it.
If that log is unreadable, it fails. This can read the log between two kept checkpoints.

The tables decide only if the end precedes the history.

**Test.** `test_abort_finds_a_forgotten_commit_whose_tables_no_checkpoint_has`.

## An import that ended before the history

The abort still succeeded if the commit preceded the history, and all its tables were dropped. Apart from positions, the store then equals one in which the import was aborted, so the command can only succeed for both or fail for both.
A permanent record of each commit would tell them apart, but is a new stored format that grows with every import.

**Fix.** The command exits with 1, and names both possibilities. It still aborts its other ids.

**Cost.** The abort of an import that was aborted or expired before the history fails too, although nothing is left to do. By default that takes 24 hours; without a history, it takes one checkpoint.

**Test.** `test_abort_fails_for_a_dropped_import_without_a_history`.
