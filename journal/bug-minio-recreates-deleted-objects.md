# MinIO applied late conditional PUTs to deleted objects

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An operator emptied a prefix and copied a backup into it, while the old primary was cut off with a root update pending. That update recreated the old root. The old primary
acknowledged writes, the copy failed, and no node could start. Likewise, a killed node's late hot set brought a purged key back after `fstore purge --forget` had exited with 0.

**Cause.** With healthy drives, MinIO 2025.01.20 accepts `If-Match` for an absent object.

**Fix.** Neither object stays absent. A copy into an empty prefix first stores its claim as a placeholder root. A purge overwrites a hot set with one without keys, which
a node treats as deleted.

**Rejected.** A placeholder whenever the root is absent: after a false "not found", MinIO could apply it over the root of a complete backup.

**Limits.** A root update that arrives between the deletion of a prefix and the start of the copy still recreates the root. The copy then refuses the prefix. An erased hot set is deleted after an
hour or more, like any abandoned one.

**Backups.** `fstore copy` deleted the hot sets of a backup, so a late PUT of a follower on it restored purged keys. It now overwrites them too, as does a purge with
those of other key namespaces. Both skip an object that has the size of an erased hot set. One such object per follower and key namespace stays in the backup.

**Tests.** `tests/faults/test_minio_deleted_objects.py`. A second tester found that later purges reported an erased hot set again
(`test_erased_hot_set_is_reported_once`).
