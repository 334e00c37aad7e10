# `purge` exited with 0 for a cloned or replaced disk that it had not erased

**Found by** an independent tester (a model) who reviewed the stored list of nodes.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A node is stopped, and another runs on a copy of its cache directory | The clone has the disk id of the original, which counted as moved | An unreachable node is named until `--forget` |
| A disk is replaced, and the store answers one GET of `nodes` with a false `NoSuchKey` | A missing object was an empty list | The tool repeats the GET if it has read the object before |
| A node restarts as 0.3.0 with an empty disk | A node without a disk id confirmed every disk of its address | It confirms a disk only if its address has no other |
| The store loses `nodes` | A missing object was an empty list | The primary reads the object every 10 s, and restores it from memory. The tool waits for that, or fails |
| The store accepts only unquoted entity tags (found by a tester of the operator's tools) | Every update of `nodes` failed silently | A refused update is repeated with the unquoted tag |
| A node cannot delete the hot pages of an earlier configuration (found by reading the code) | It only warned, and no erasure covers them | Its erasures fail until a restart deletes them, also if the directory was inaccessible at the start. At first it did not start, which an independent tester (a model) showed to break the promise for a read-only `--cache-dir` |

**Cost.** A disk that has moved to another address takes one `--forget` for the old address. So does a node that runs 0.3.0 on a disk cache that a later version created.

Three further cases have since been [fixed](bug-purge-loses-track-of-disks.md).

**Tests.** `test_purge_replaced_disk.py`.
