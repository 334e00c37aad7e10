# The indexer recipe exported an old position

**Found by** an independent tester (a model) of a shop application.

**Symptom.** A new indexer could not start on a database that was older than its history. After a purge, it loaded the purged rows again, and got `CursorExpiredError` without end.

**Cause.** It exported `session.position`, which is current only in the page's demonstration. It is 0 in a new process, and the expired cursor in a running one.

**Fix.** The position is that of a snapshot with `latest=True`.

**Test.** The two tests of the indexer in `tests/docs/test_recipes.py`.
