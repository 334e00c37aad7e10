# A purge reported erasures that it had not verified

**Found by** independent testers (models) of the operator's tools and of earlier leads. In each case a purge exited with 0, or printed a deadline, while the rows stayed.

| Case | Cause | Fix |
| --- | --- | --- |
| Old versions after a rollback of a versioned bucket | Every version of a needed name was spared, but two histories use the same names. | They are spared only if the current object is lost or damaged. Segments outside the terms of this log are deleted. |
| Old versions of a missed node's late objects | `--caches-only` deleted no versions. | It does. |
| Log nodes that a recovered backup reuses | Only the generations of the database's own id were examined. | Batches of an origin make the log node "not erased". They are not deleted, since the origin may still run. |
| A disk cache from before a rollback or a switch to a standby | A pack of the other history had the id of a live one. | Before an erasure, a node compares the last 256 KiB of each pack from an earlier process with the directory in the store. |
| A repair from a checkpoint before the purge | The old packs were live again, under a checkpoint id that counted as clean. | The repair marks the purge in `purges`. Purges and `--versions-only` exit with 3 until it is repeated. |
| The first hot set of a node that was paused for 5 minutes | A node learns of a missed purge from the deletion of its hot set, and had none. | It discards samples that are older than 4 minutes when it creates the object. |
| A clock that was ahead during the purge of an idle database | The newest kept checkpoint was dated in the future, so none before it expired. | It gets the time of its publication by the current clock. |
| `--versions-only` after a purge that had timed out | Without a history, the purge was not recorded. | It is recorded at the timeout. |

**Rejected.** Comparing ETags would delete the intact version of a damaged object. Binding the disk cache to the public id would empty it at each switch, and miss rollbacks.
A repair cannot repeat a purge itself, because that needs a primary, so **the rows stay until the operator repeats it**.

A missing last segment looks the same whether it was lost or discarded. A whole purge deletes its versions, since the primary has just written a checkpoint. `--versions-only` spares them, and exits with 3.

**Cost.** A purge reads each needed object that has old versions, and `purges`. After a restart, a node's first erasure takes one small GET and one disk read for each cached pack after term 1. Neither was measured at scale.

**Tests.** `tests/faults/test_purge_of_versioned_bucket.py`, `tests/faults/test_purge_deadlines.py`, `tests/integration/test_purge_of_reused_disks.py`, and `FirstHotSetOmitsSamplesThatAPurgeMayHaveMissed`.

**Regression.** An independent tester (a model) found that a clock that was an hour behind for 3 s also re-dated the newest kept checkpoint, permanently, so `--at` refused correct times as ambiguous.
The wall clock alone cannot tell "was ahead" from "is behind". The store's `Date` must now put the time in the future too, and the later of the two clocks gives the new time.
So a store without `Date`, or with a clock that is as far ahead, gets no correction. Test: `tests/faults/test_slow_clock_on_idle_primary.py`.
