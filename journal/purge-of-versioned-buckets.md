# A purge of a versioned bucket

**Problem.** The purge confirmed the erasure with ordinary listings, which omit noncurrent versions. On a versioned MinIO bucket it printed
"the store no longer holds the purged rows" while old versions of a pack and a segment had the row.

| Option | Verdict |
| --- | --- |
| Only exit with 3 | Each purge creates old versions itself, so none could ever succeed, even with a lifecycle rule. |
| The garbage collector deletes versions | It would defeat versioning, and give every primary the right to destroy them. |
| The purge deletes them | Chosen. Erasure is what the operator asked for, and only this tool needs the right. |

- **Detection** uses GetBucketVersioning: one request, where a listing of versions would cover every object of an unversioned bucket too. The header
  `x-amz-version-id` needs no right, but its absence does not exclude suspended versioning. A denial gives 3. `NotImplemented` means no versioning.
- **Spared** are the versions of objects that the root or its history needs, since after a mistaken deletion they are the only copy, and unknown names.
  Another key namespace is erased only if the database is a copy, like the remnants of interrupted runs.
- **Delete markers** stay. They hold no data, and deleting one before its versions would bring the object back.
- **Paging.** A page's versions are deleted after the next page is fetched, so that no marker names a deleted version.
- **With a history,** the rows become old versions only after the deadline. A second full purge would again find a history before its own clean
  checkpoint, so `--versions-only` continues the last purge from its stored deadline instead.
- **Backups.** Versioning is a backup's protection against a bad run, so `fstore copy` only prints a line. `--versions-only` needs no primary.

`tests/faults/test_purge_of_versioned_bucket.py` runs on MinIO. A denied DELETE stands for Object Lock there. One run with a legal hold also gave 3.
