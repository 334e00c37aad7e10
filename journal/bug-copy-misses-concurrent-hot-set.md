# A repeated copy left a purged key in a hot set of the backup

**Found by** an independent tester (a model) of the history and backups.

**Symptom.** A follower on a backup saved its first hot set during `fstore copy`. The run exited with 0, and the hot set had a key that was purged from the source.

**Cause.** The run listed the hot sets only when it claimed the prefix.

**Fix.** It lists them after it has replaced the root. That alone misses a follower that saves later, before it notices the new root. So a node reads the root between creating
its object, which has no keys yet, and the conditional PUT with the keys. If the root is still its own, the run's listing shows the object, and the erasure follows that PUT or fails it.

**Cost.** One listing per run, and one GET of the root per saved hot set, at most once a minute for each node. No hot set is saved while the root is unreadable.
The run can also erase the hot set of a node that has just started on the new copy, which only delays that hint.

**Limit.** A follower of 0.3.0 does not read the root. The next run erases what it saves after the listing.

**Tests.** `tests/faults/test_copy_concurrent_hot_set.py`.
