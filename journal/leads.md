# Leads that testers of 0.3.0 had not reproduced

## Reproduced or confirmed

| Lead | Result |
| --- | --- |
| A takeover after a lost manifest | [Fixed](bug-takeover-with-unreadable-catalog.md) |
| A purge's DELETE counts as done after `NoSuchBucket` | [Fixed](bug-missing-bucket-taken-for-absence.md). `test_purge_repeats_a_deletion_after_a_missing_bucket` fails on 0.3.0. |
| A restore, or the deletion of a hot set, damages the next database | [Fixed](bug-old-process-damages-next-database.md). `test_restore_spares_the_recreated_database` and `test_late_deletion_of_a_hot_set_spares_the_recreated_database` fail on 0.3.0. The latter uses a purge; the primary's hourly deletion names the same keys, and was not run. |
| Pack rewriting exceeds the size of a manifest, or of a pack directory | [Fixed](bug-oversized-manifest.md) |
| Escapes of PostgreSQL text; an unwritten id of `--stage`, and `--abort A B`; `--prefix=` | Fixed: [1](bug-import-misreads-files.md), [2](bug-import-misreports-its-commit.md), [3](bug-empty-option-value-consumes-argument.md) |
| A lost list of held packs | [Fixed](bug-unreadable-held-pack-list.md) |
| A holdings message of over 1 MiB | [Fixed](bug-oversized-holdings-message.md) |
| Leases block exports; `stored-bytes` blocks a restore | [Fixed](bug-limits-block-restore-and-export.md) |
| Staggered `PROMOTE` commands | [Fixed](bug-staggered-promotions-suspend-writes.md) |
| `STALE` if the primary fails soon after a restart of the store | [Fixed](bug-outage-pauses-proofs-from-store.md). With a paused primary on profile `s3`, 6 to 12 of about 320 reads with `MAXSTALE 1000 WAIT 0` were refused in each of three runs, and none afterwards. `FailureDetectionTest.FollowerStaysFreshIfThePrimaryPausesSoonAfterAStoreOutage` has that case. |
| Pack uploads on a slow link; memory of relocated and interior pages | Fixed: [1](bug-uploads-restart-on-slow-link.md), [2](bug-unbounded-checkpoint-memory.md) |
| Manifests repeat unreleased subtrees; a slow restart after a checkpoint stall | Fixed: [1](bug-manifests-repeat-unreleased-subtrees.md), [2](bug-restart-after-checkpoint-stall.md) |
| A router with retired seeds; the connections of its expired snapshots | Fixed: [1](bug-router-distrusts-healthy-nodes.md), [2](bug-router-full-pool-starves-clients.md) |
| A stale `members` object fails purges; a copy needs a checkpoint | Fixed: [1](bug-purge-omits-absent-disk.md), [2](bug-copy-misjudges-its-source.md) |
| An export ignores SIGTERM, or takes 737 MiB | Fixed: [1](bug-transfer-ignores-interrupt.md), [2](bug-export-memory-of-small-rows.md) |
| `count_rows()` times out; a subscriber cannot `AUTH` | Fixed: [1](bug-python-range-read-times-out.md), [2](bug-subscriber-cannot-authenticate.md) |
| A scan after 990,000 deletions | [Fixed](bug-scan-times-out-on-deleted-rows.md) |
| A long count is refused | Unchanged, as [documented](../docs/commands.md). With `--retention 2s`, a count of 60 MB at 6 MiB/s under updates got `UNAVAILABLE` after 2.2 s. A follower's read holds no lease on its packs. |

## Not reproduced

Each was run once, on four shared CPUs.

| Lead | Run | Result |
| --- | --- | --- |
| While MinIO's drive is absent, a seal replaces an acknowledged segment, or two candidates win one term | For 90 s, three nodes got concurrent `PROMOTE` commands, kills and writes. MinIO's directory was absent 954 times, for up to 15 ms. | In 216 terms, none of 7,338 acknowledged writes was lost or shared a position. The store verified. |
| The same | The page store answered `NoSuchBucket` and ignored the conditions of the log and the root, 867 times for up to 30 ms. | In 207 terms, none of 9,847 was lost. `inspect --verify` reported missing seals. Nodes exited 35 times, [at an older root or a second claim of their term](bug-late-root-update-rolls-back.md). That exit is the guard against a rollback of the store; `test_root_rollback_within_term.py` has the case. |
| Idle relocation never ends | Six rounds of 16,000 writes with keys of 900 bytes, and a checkpoint interval of 50 ms | Checkpoints stopped within a second of each round, after at most seven. |
| Reads time out 30 s after a store outage | The store was paused for 60 s under three followers, 9,000 reads/s and 2,000 writes/s on profile `s3`, over loopback. | Of 1.18 million reads in the next 130 s, none failed after the first second. |
| Overloaded routed runs fail the history checker | [Four later runs](router.md#mistakes) | They passed. |

## Leads from reading the code

| Lead | Result |
| --- | --- |
| An outdated root passes if its later manifest is undeliverable, and only later segments were collected | [Fixed](bug-undeliverable-manifest-passes-outdated-root.md) |
| Three false "not found" replies for the root's catalog skip the probes of its packs | [Fixed](bug-unreadable-catalog-passes-outdated-root.md) |
| A failed PUT of the root's backup is not repeated | [Fixed](bug-failed-root-backup-is-not-retried.md) |
| A cache-only node continues from a checkpoint that the root does not retain | [Fixed](bug-cache-only-node-misses-rollback.md) |
| MinIO applies a suspended copy's root to an emptied prefix | It does. That copy exited with 1, `inspect --verify` failed, and the next copy was complete. |
| MinIO applies a late update of `nodes` to an emptied prefix | It does. A copy and a primary then refused the prefix, and named that object. |
| The tests of truncated listings pass without their trigger | They are now skipped if no 1,000 segments are written in 8 s. An assertion would fail under load: four shared CPUs wrote about 1,100. |
