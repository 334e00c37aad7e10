# A running node did not notice that its cache directory was deleted

**Found by** an independent tester (a model).

**Symptom.** The node neither created the directory again nor reported anything, so its next start was cold.

**Cause.** It opened the files once, and kept using the unlinked inodes.

**Fix.** The node checks the link counts once a second, for the hot pages too. It creates a deleted file again under the same descriptor, reports a disk cache error, and
refills the cache under the same member id. It waits for a second check first, so that it does not make `rm -r` fail.

**Cost.** The node loses its copies at once instead of at its next start, and reads from peers or the store until it has refilled. Copying the unlinked file
was rejected: it needs twice the space, and the cache takes 80% by default.

**Test.** `test_running_follower_recreates_deleted_files`.
