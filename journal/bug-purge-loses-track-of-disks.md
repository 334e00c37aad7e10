# `purge` omitted a disk after an upgrade or the loss of `nodes`, and named one that did not exist

**Found by** independent testers (models) of the [stored list of nodes](bug-purge-confirms-wrong-disk.md). The last row was a lead from reading the code.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Exit status 0, although a node had stopped with the rows under a primary of 0.3.0 | Only `members` listed its disk, and the next primary replaced that | A primary adds the unknown ids in `members` to `nodes`, without an address, and replaces `members` only afterward. The purge names the id, which `--forget` accepts |
| Exit status 0 after the store had lost `nodes` and the primary had stopped | The only other copy was in the primary's memory | Each update also writes `backup-nodes`, from which a lost or damaged list is restored |
| A disk that did not exist was named after a rollback to 0.3.0 and another upgrade | 0.3.0 announces the member id, which counted as a second disk | A new disk gets a record that 0.3.0 erases. A node that misses it says so, and the primary merges the two entries |
| Every purge failed while the store could not deliver `members` | The object may have listed a further disk | `nodes` records that it includes those disks, and the purge then does without `members` |
| A forgotten disk was listed again | The primary restored `nodes` from an old copy in memory, and added every node of the last 5 minutes | It restores from `backup-nodes`, and adds only nodes that are running or have arrived since its last update |

**Cost.** One more GET per 10 s, one more PUT per change of the nodes, and 64 bytes in each disk cache, beyond its capacity: taking a pack's record failed a simulation seed with a disk of one block. A disk that was retired in the last 5 minutes of a
primary of 0.3.0 takes one `--forget`. So does a disk that this version created under such a primary, if its node restarts before the primary is upgraded: it looks like a replacement.

**Failed attempts,** both found by an independent tester (a model) of this change (`test_purge_forgets_released_disk.py`). The merge also removed the entry of a disk that 0.3.0 had used
before the new one existed; now only an entry that appeared later is merged. A returning disk with data counted as the one in `members`, although an empty disk can fill
without a primary; now its node must have been listed by a primary of 0.3.0.

**Limits.** These follow from what 0.3.0 stores and announces.

- Its primary drops a disk from `members` after 5 minutes, and all disks at one address have the same member id.
- While a node still runs 0.3.0 on a disk of a later version, it cannot be told from one on an empty disk, so the purge names the earlier disk.
- If no primary of this version could ever read `members`, the purge fails until that object is deleted. Before stored format 4, the current primary must have read it.

**Tests.** `test_purge_replaced_disk.py`, `test_purge_succeeds_with_an_undeliverable_list_of_members` and `NodeRecorderTest`.
`test_members_of_a_cluster_that_no_longer_has_disks_*` expected exit status 0 for such an absent disk, and now expects it only after `--forget`.
`test_disk_that_was_replaced_under_a_released_primary_is_named` and `test_purge_succeeds_while_a_node_is_rolled_back_on_the_same_disk` are expected to fail.
