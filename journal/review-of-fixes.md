# Attempts to break earlier fixes

An independent tester (a model) varied the trigger of each fix that had no recorded review, on commit 1a53b731. † marks an attempt that was derived from the manual and the bug's description, without
reading the whole change.

| Fix | Attempt | Result |
| --- | --- | --- |
| Tree height | 4 KiB keys, mixed sizes and range deletions; also on a tall tree (1,770 descending keys) of 0.3.0 | Held. One full cold scan of the tall tree got UNAVAILABLE (collected pack) about 60 s after the follower's start; in a rerun, shorter scans, export and verify passed |
| Replace twice | `--commit` of a `--resume-dir` import, then repetition before and after the lease, other `--threads` | Held |
| Truncated export | Export killed on a full pipe, 14 table name and value shapes, both formats; `>>` under RLIMIT_FSIZE | Held |
| Partial pipe | Process substitution, /dev/stdin, linked FIFO, file plus pipe, `--resume-dir`, FSTORE_REPLACE | Held |
| Manifest size | 800,000 tables of 255-byte names: create, put, rename, restart | Held; largest object 83 MB. Smaller than the original, without relocation |
| Database recreated | MinIO drive or bucket renamed at sub-ms intervals; 711 starts, three at a time | Held |
| Nested backup | 15 nested prefixes in a source that is a copy (7 accepted), restart, purge | Held |
| Printed expiry † | Idle, repeated PROMOTE, repeated crashes | Held; erased within one retention of the printed time |
| Fork | Child leaves the block, closes the client and writes; TLS too | Held |
| Two databases | Tied seeds that resume or restart in a race | Held |
| Python, other database | Router restarts with a paused seed of another database | Held |
| Undo | Lost log replies plus primary crash during restore; `--rename-prefix` | Held, 12 rounds |
| `--until` | 80 random `--since`/`--until` pairs, crashes, `--skip-transient` | Held |
| DIVERGED | Transaction, increment, snapshot, NOTABLE, TOKEN; node and router | Held. PHP not tried |
| Python session | Failed increments in transactions; snapshot scans and counts; router | Held |
| Positions | All position fields polled through 16 restarts or PROMOTEs | Held |
| Commit report | 60 kills at the commit (4 before the output); `--commit` after restart and collection | Held |
| NoSuchBucket † | Per method for 5 s while the primary dies | Held |
| Memory † | A million creations, drops, renames, deletions | Bound held. **Find: catch-up regression** |
| Slow pipeline † | Transactions, 20 kB values, 16 MiB first | Held |
| Memory starvation | Five pipelines of alternating reads and writes beside 16 MiB requests | Held |
| Merge stall | 12 million deletions instead of puts | Writes accepted; merge rate not measured |
| Scan slices | Newer rows before or between; 300,000 versions of a key; REV | Held |
| Stalled writes † | As for memory, with a promotable follower | Held; slowest write 0.41 s |
| Router deadlock † | QUIT, HTTP request, oversized inline request, while sending | Held. Ejection and descriptors not tried |
| Evicted packs | Hanging store; nearly full disk cache | Held. If only pack GETs fail, the node adopts after the warming timeout and reads get UNAVAILABLE (docs/caching.md describes that timeout) |
| Failing GETs | 403, bare 404, empty 200, root only | Held; replaced in 5 s |
| Hung device † | Takeover and writes on a node with a hung device (queue not filled by others) | Held |
| Purged import returns | Aborted import, restore; restarts, PROMOTE, new and cache-only nodes | Held |
| Report queue | CLIENT KILL, ROLE, SENTINEL, huge INFO from 3,000 connections; router too | Held |
| Revoked login | RESP3, snapshot, pipelined CLIENT KILL; dangling users file | Held |
| Probes, passwords | Partial requests, pipelined scrapes; 8 MiB HELLO and CLIENT fields | **Find:** pipelined scrapes block probes (1.1, 1.6, 3.1, over 20 s). The rest held |
| Tenant limits | Cold, scan, MGET, snapshot, routed pipelines; stored-bytes over a crash with a slow catalog | Held. CPU share not tried |
| Lease timers | 16 terms of 1.5 s, with a killed and a live export | Held |
| No login † | Partial and wrong AUTH; guesses on new connections; deleted user | **Find:** revoked connections hold max clients. The rest held |
| Upgraded cache | Format raised; join under corrupt or truncated pack GETs | Held |
| Queued writes † | Three PROMOTEs or SIGTERMs under four pipeline shapes | Held in 7 of 8; the eighth hit the catch-up regression |
| INDETERMINATE † | The same; two SIGTERMs under 6 MiB writes | Held |
| Router limits | Differential test at the argument, transaction and reply limits, and above the request size | Held |
| Bounded client | Slowly filling window; long requests; router | **Find:** bounded window is refused. Router held |
| Router waits | 12 pipeline shapes against a node | **Find:** routed snapshots wait once each. 11 held |
| Read routing | Cache-only seed, draining follower, read-bytes | Held |
| Upgrade | Cache-only, partitioned, former primary, paused before PROMOTE | **Find:** upgrade ignores paused follower after switchover. Once, a paused former 0.3.0 primary was ignored too, and status said healthy |
| False alarms | Reads behind writes, barriers, snapshots; schema bursts | **Find:** reads slow counts own writes |
| Small limit † | 640 MB of writes with scans | Peaks of 338, 442, 720 MiB at limits of 128, 256, 512 MiB; no bound is promised below 512 |
| Corrupt replies † | 14 commands, 5 key classes, 1.5 s | **Find:** tools fail on transient corruption. Import, export, restore and history held |
| SIGXFSZ | Restore, past export, copy, follower | Held |
| Deleted cache | Contents, one file, move, replacement, twice, truncation | Held for deletions. An idle node did not notice truncation in 15 s |
| Inspect retries † | Corrupt replies for 1.5 s | Reports damage (status 3); the manual promises only six reads |
| Histogram † | 15,024 pipelined reads before QUIT | Held |
| Mock ranges † | Ranges at and past the end | Held |

## Repeated runs of tests that had failed sometimes

On commit 2d9c0d26, at load averages of about 25 to 100 on 32 cores, each of these passed 100 runs of 100 with the release build: `test_upgrade_under_faults_keeps_the_guarantees`,
`test_minio_deleted_objects.py`, `FileDeviceTest` and `LostManifestAdoptionTest`.

## Later attempts without a find

| Fix | Attempt by an independent tester (a model) |
| --- | --- |
| Unconfirmed segments count as pending | Hung, delayed and failing GETs, also with followers of 0.3.0. No healthy primary was deposed. |
| Stalled takeover | Listings of 4 to 25 s on all nodes. Each run had one takeover, which took about three listings, as before. |
| Repeated successor report | Partitions that outlast the first repetition |
| HTTP 499 | 2,951 injected replies, and 14 restarts of MinIO |
| One confirmation of the root | Refused backups with slow or failing reads of the root |
