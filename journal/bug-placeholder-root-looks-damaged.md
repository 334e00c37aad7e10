# Running nodes took the placeholder of a copy for their damaged root

**Found by** an independent tester (a model) who reviewed the [placeholder](bug-minio-recreates-deleted-objects.md).

**Symptom.** An operator emptied a prefix and began to copy a backup into it. The nodes of the deleted database kept running, and their primary could overwrite
the placeholder, so that the copy failed.

**Cause.** The placeholder is a claim, which fails to decode as a root with the same error code as damage.

**Fix.** A running node treats a valid claim under `root` as a deleted root, and exits. A repair never replaces one.

**Cost.** One more GET for each read of a damaged root.

**Test.** `test_nodes_exit_when_the_placeholder_of_a_copy_replaces_their_root`.
