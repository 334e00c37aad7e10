# A power loss under MinIO lost the last acknowledged write

**Found by** an independent tester (a model) of the platform.

**Symptom.** After 20 acknowledged writes, ext4 under MinIO lost what was not synced. The primary started with 19 rows.

**Cause.** MinIO syncs an object's file, renames it into place, and replies without syncing the directory (its issues 18304 and 18395).

**Options.**

- Require the mount option `dirsync`. It works, but nothing can check it, and the tutorial runs MinIO in an ordinary directory.
- PUT a second object, whose sync commits the file system's journal. With several erasure sets it may go to other drives. It also adds an object, and versions in a versioned bucket.
- Repeat the PUT. Without its condition it could replace a successor's seal, and with it MinIO writes nothing.
- Change the object's tags. MinIO syncs that on the object's own drives, and it adds no object. This was chosen.

Ten PUTs and then `EXT4_IOC_SHUTDOWN` without a flush of the journal, three times each on MinIO 2025.01.20 with one drive:

| | Objects left on ext4 | On XFS |
| --- | --- | --- |
| PUT alone | 9, 9, 9 | 9, 9, 9 |
| With `PutObjectTagging` | 10, 10, 10 | 10, 10, 10 |

**Fix.** If the reply to a conditional PUT has `Server: MinIO`, the client sets an empty tag set before it completes the PUT. It does so after a failed condition too, since the object may be that of its own earlier attempt.
If the sync fails, the PUT's outcome is unknown, as after a lost reply.

**Cost.** Each conditional PUT on MinIO takes two requests. In that experiment, on a busy machine and through botocore, 10 to 14 ms became 19 to 28. Other stores are not affected.

**Limits.** Without the right `s3:PutObjectTagging`, fstore warns and continues, since refusing would stop existing clusters at the upgrade. It does not recognize MinIO behind a proxy that replaces `Server`.
Several drives, btrfs and ZFS were not tested. A segment that a reader finds before its PUT is complete can still be lost, but is not acknowledged.

**Test.** `tests/faults/test_minio_power_loss.py`.
