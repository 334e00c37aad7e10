# Session.php took a string command's reply for a position

**Found by** an independent tester (a model) of a shop application.

**Symptom.** After a transaction with `INCRBY revenue 4200`, the session's position was 4200, and every request threw `DIVERGED`. With `SET`, a `TypeError` followed the commit.

**Cause.** It assumed that each element of the reply of `EXEC` is a position.

**Fix.** Only the replies of fstore's own commands count, also in the check for a truncated integer. After a transaction of only string commands, the next read has `BARRIER`.
Refusing string commands would have been shorter, but the manual allows mixed transactions. `executeRead()` does refuse them, since `MGET` would take `AFTER` for a key.

**Test.** `test_string_commands_report_no_position` in `tests/clients/test_php.py`.
