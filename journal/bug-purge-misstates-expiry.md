# `purge` presented the latest time of erasure as the end of restorability

**Found by** an independent tester (a model) of the backup tools.

**Symptom.** With a window of 20 s and a drop 15 s before the purge, a restore failed 15 s before the time until which the rows were said to be held.

**Cause.** The time is an upper bound for the erasure. The output and the manual promised the rows, and every state since the oldest position, until then. No history inside
the window was deleted.

**Fix.** The output and the manual state both bounds: a row is restorable for one window from its deletion, and leaves the history by the printed time. The purge does not know
when each row was deleted. Making the old sentence true would keep purged rows for up to two windows.

**Cost.** A script that matches the whole line must change. It still has `until TIME`.

**Test.** `test_history_is_reported_and_releases_the_rows_when_it_ends`.

**Conditions.** The line stated the time without its condition, and a further line named only downtime. It now says that the time holds if the primary keeps running, and
that takeovers and running exports postpone it too.

**Open.** The delay itself stays, since no fix is safe. Take a node that starts on another machine and finds a root whose ages were stored at wall time T, while all wall clocks
show T + D. Either D has passed, or no time has passed and the clocks were stepped. The store's objects are the same in both cases, and the last primary may be dead.
A node that counts any part of D expires history early in the second case. The 30 s per takeover are such a D: the time since an idle primary's last update of the ages.
More frequent updates would shorten it at one PUT each, but never to zero. Only a living predecessor could report that time, in a new message, which was not tried.
`tests/integration/test_purge_after_downtime.py` has the expected failures.
