# `purge` presented the latest time of erasure as the end of restorability

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** With a window of 20 s and a drop 15 s before the purge, a restore failed 15 s before the time until which the rows were said to be held.

**Cause.** The time is an upper bound for the erasure. The output and the manual promised the rows, and every state since the oldest position, until then. No history inside
the window was deleted.

**Fix.** The output and the manual state both bounds: a row is restorable for one window from its deletion, and leaves the history by the printed time. The purge does not know
when each row was deleted. Making the old sentence true would keep purged rows for up to two windows.

**Cost.** A script that matches the whole line must change. It still has `until TIME`.

**Test.** `test_history_is_reported_and_releases_the_rows_when_it_ends`.
