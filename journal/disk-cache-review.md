# Review and tests of the disk tier

The disk tier was written without tests. A second author, also a model, read it, wrote `tests/cache/disk`, and gave the
simulated nodes disks. Neither found a wrong answer: every page is verified. Four defects cost coverage or load. Each has
a test in `PackFillerTest` that failed before its fix.

| Defect | Before | Fix |
| --- | --- | --- |
| Uniform reads on a small disk displaced packs. Among many packs, some always have 16 reads and twice those of the coldest. | `UniformReadsDisplaceNothing` saw further downloads | The comparison subtracts 16 reads from the candidate and adds 16 to the victim. Counts halve every 20 s instead of 10 s, so that a pack still qualifies at about 1 read a second. |
| The index file had one record for 256 KiB, so small packs ran out of records. | 57% coverage on a disk that holds everything | One record for each block: 0.4% of the capacity. |
| Retries were per pack. A disk that fails every write, or a store outage, had every missing pack requested again and again. | 15,690 and 15,071 requests for 1,000 packs in 5 minutes | After a failure, backfills run one at a time, with a pause from 10 ms to 30 s, until any copy succeeds: under 100 requests. |
| A damaged pack was removed before its download, so one bad page sent the whole pack to the store, or failed it in an outage. | Its intact pages missed | The old copy serves until the new one is stored, if both fit. |

Raising only the minimum read count was rejected on paper: a small victim that happens to have no read would still make
room for a large candidate with the same reads per byte.

Known and left:

- A page that is corrupt in the store has its pack downloaded again every 30 s while it is read.
- Probes read the offset that stalled, so one sector that is always slow keeps the whole disk suspended.
- A disk that answers every read within 200 ms is not suspended, although it may be slower than the store.
- An import's commit does not wait for the disks, so its last packs can be read from the store for a moment.

## Measurements

Packs, half of 8 MiB and half log-uniform from 1 KiB, replaced at random in 60,000 blocks: no allocation failed below
97.0% of the file (three seeds, `ExtentAllocatorTest`).

`bench/disk_index.py`: 675,000 packs, 16,000 tables, a store with the latency of S3, on a loaded 32-core machine. The index
file was in the kernel's cache. These runs precede the fixes above and the sharing of caches.

| Disk | Start until serving | Resident memory | Idle CPU |
| --- | --- | --- | --- |
| None | 0.26, 0.55, 0.40 s | 196 to 198 MB | 0.03 cores |
| 1.5 times the database | 0.91, 0.76, 1.57 s | 341 to 342 MB | 0.03 cores |
| Half of the database; the store lacks the missing packs | 1.21 s | 401 MB | 0.06 cores |

## The simulation

"disk records overlap" was reached by 6 of 5,600 seeds: nearly all simulated packs take one block, and a new pack reuses
both the record and the block of the last one removed. Misdirected writes of records now reach it within the 800 seeds of CI.

A node that restarted with another node's files exposed a defect in membership. In another zone it had the same member id,
was refused, never saw the conflict in its zone's list, and so never joined. The stored id is now masked with the zone's hash.

## Independent check of three changed tests

- `test_empty_old_corrupt_and_deleted_directory` gained one wait, for 1 MiB in the cache, before it corrupts the files. No
  assertion, limit or seed changed. Corrupting empty files cannot produce the error that the test waits for, so the old
  test was wrong and the new one is as strict. This rests on the diff; the 3 failures in 24 runs were not reproduced.
- The simulation's garbage check exempted all metadata released after the last write, forever. It now exempts objects only
  while the predecessor is down and idle cuts go on, and for two retention periods. That is stricter, with one exception:
  the exemption no longer excludes packs. It is bounded in time, so a pack that is never deleted still fails.
- `PrewarmTest.ReadOnlyCredentialsOnlyStopTheSaving` now counts PUTs from the moment that they start to fail, because the
  store check makes some earlier. It still requires exactly one attempt, so it is as strict about retries. It no longer
  shows that nothing was written before that moment.
