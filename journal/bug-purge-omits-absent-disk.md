# `purge` exited with 0 while an absent node's disk had the rows

**Found by** the project's own journal and an independent tester (a model) of the backup tools.

**Symptom.** A follower that had been down for 5 minutes was not named. Neither was the old primary, seconds after a failover to a node with an empty disk.

**Cause.** The tool knew the primary's recent followers, and counted the entries of `members`. Both lists exist for cache placement and forget absent nodes. Conversely, a primary without any member never
replaced an old `members`, which failed every purge.

**Fix.** The tool contacts every node that the stored list of nodes has with a disk, and names each disk until one with that id is erased, or `--forget` says that it no longer exists. It
leaves the missed nodes and disks in the object `erasure`. Every node polls that, and erases its caches when it is listed. A primary replaces `members` whenever it differs.

An empty disk derives its member id from its address, which at first hid the disk that it replaced. Its disk id therefore adds a random nonce, which the index file stores.

**Cost.** Removing or replacing a disk, or deleting its directory, now takes one `--forget`. Each node sends one GET every 30 s. A listed node erases its caches after every restart until a purge has confirmed it.

**Limit.** A disk whose node no primary of this version has heard from is not listed.

**Tests.** `test_purge_replaced_disk.py`, `test_disk_that_returns_at_another_address_erases_itself`, `test_missing_disk_is_named_until_it_is_forgotten` and `test_members_of_a_cluster_that_no_longer_has_disks_are_named_until_they_are_forgotten`.
