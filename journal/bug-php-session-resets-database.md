# Session.php moved the application's connection to database 0

**Found by** an independent tester (a model) of clients and connectors.

**Symptom.** After `select(2)` and one refused read of the session, the application's `get()` and `set()` used the keys of database 0, while `getDbNum()` still said 2.

**Cause.** The session closes the connection after an error, to discard late replies and an open transaction. phpredis 5.3.7 then reconnects without `SELECT`.

**Fix.** The session selects the database again after `close()`. If that fails, it leaves the object disconnected, so that every command throws instead of using database 0.
Closing less often would only have made the bug rarer. The manual's own advice to call `close()` had the same mistake.

**Test.** The two tests of the selected database in `tests/clients/test_php.py`.
