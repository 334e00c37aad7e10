# `purge` exited with 0 for a cloned or replaced disk that it had not erased

**Found by** an independent tester (a model) who reviewed the stored list of nodes.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A node is stopped, and another runs on a copy of its cache directory | The clone has the disk id of the original, which counted as moved | An unreachable node is named until `--forget` |
| A disk is replaced, and the store answers one GET of `nodes` with a false `NoSuchKey` | A missing object was an empty list | The tool repeats the GET if it has read the object before |
| A node restarts as 0.3.0 with an empty disk | A node without a disk id confirmed every disk of its address | It confirms a disk only if its address has no other |

**Cost.** A disk that has moved to another address takes one `--forget` for the old address. So does a node that runs 0.3.0 on a disk cache that a later version created.

**Open,** each with a test that is expected to fail. A replaced disk is not named after the store has lost `nodes`. After a rollback to 0.3.0 and another upgrade,
the tool names a disk that does not exist.

**Tests.** `test_purge_replaced_disk.py`.
