# What the fixes of 0.4.0 cost

Commit 90f6029 against 99848ad (0.3.0), in three alternating runs each on an otherwise idle machine with 32 AMD EPYC vCPUs. Two followers
had all data in memory, on latency profile `s3`, without a history. No request failed, and no checked answer was wrong.

```sh
export FSTORE_FOLLOWERS=2
bench/run_cached.sh --data-size 512MiB --duration 30s
bench/run_cached.sh --data-size 512MiB --duration 10s --pipeline 16 --write-rate 0 --schema-change-rate 0 --check-stride 16
```

| Measure | 0.3.0 | 90f6029 | Ratio of medians |
| --- | --- | --- | --- |
| Read p99 at 80,000 reads/s, ms | 0.131, 0.134, 0.132 | 0.144, 0.159, 0.165 | **1.20** |
| Pipelined gets, millions/s | 2.06, 2.02, 2.18 | 2.09, 2.12, 1.82 | 1.02 |
| Write median at 10,000 writes/s, ms | 65.8, 66.3, 65.8 | 108.5, 108.0, 105.4 | **1.64** |
| Write p99, ms | 148, 148, 142 | 202, 194, 182 | **1.31** |
| p99 of the sessions that change nodes and use `LATEST`, ms | 82, 79, 77 | 126, 103, 122 | **1.54** |
| The primary's store requests per second | 120, 121, 119 | 290, 285, 290 | **2.42** |

Only the ranges of the pipelined gets overlap. Writes now wait for the GETs that confirm the term, and first reads probably wait for those
commits. The fixes were measured only together. Reads through the router were not measured.

Two later fixes were measured alone: [the thread that submits disk reads](bug-shared-hung-device.md) raises the p99 from SSD from 0.59 to 0.82 ms and lowers the throughput by 8%, and
[the listing of the log](bug-false-not-found-ends-log.md) slows failovers and proofs from the store on MinIO with a long history.

A [large routed write](bug-router-write-exceeds-four-seconds.md) that spans a failover is `INDETERMINATE` after 4 s, although it may commit later.

A proof from a [log that outgrows its listing](bug-log-outgrows-listings.md) takes 2.5 to 5 listing times. A [second damaged table](bug-second-damaged-table-blocks-purge.md) doubles
the walk of a recount, and each follower [reads the log once more](bug-outage-pauses-proofs-from-store.md) after an outage.

An import refuses a [file that is replaced](bug-import-commits-rotated-file.md) before it is opened, and keeps its inputs open until it ends.

A candidate [checks the root](bug-lost-pack-blocks-takeover.md) before it seals the log, and [writes a full catalog](bug-restored-root-reuses-checkpoint-ids.md) after a rollback of the root.
`fstore history --keep` and `fstore upgrade` need [two more listings and a PUT](bug-root-repair-undoes-settings.md). None of this was measured.

With [measured ages](bug-start-during-clock-step-expires-history.md), downtime that no monotonic clock covers postpones the expiry of the history and the erasure of purged rows.
An idle primary updates the root every 30 s for one window.

A takeover from a connected primary [needs one more LIST](bug-promote-while-listings-fail.md). An [abandoned claim](bug-waiting-candidate-deposes-recovered-primary.md) that the store applies late costs a failover.

The router [repeats stalled reads](bug-router-mistakes-cold-pipeline-for-overload.md) also on a node with a backlog, if that refuses none and has at most half as many outstanding.

A refused backup of the root is [retried every second](bug-failed-root-backup-is-not-retried.md).
A start or takeover [waits for an unreadable manifest](bug-undeliverable-manifest-passes-outdated-root.md) that was never published. With any such manifest, it [lists the log once more](bug-partly-collected-log-passes-check.md).
A 404 for that manifest [takes two more GETs and a listing](bug-false-404-passes-outdated-root.md). After the loss of one of its segments, a failover [takes a second term](bug-lost-segment-blocks-takeover.md).
`fstore upgrade` [writes to the store](bug-root-repair-undoes-settings.md) even if the format is already the newest, unless the backup of the root has it.
A silent node of any version can [block it for 5 minutes](bug-upgrade-ignores-follower-of-earlier-term.md).
`fstore copy`, `purge` and `upgrade` [report a damaged object after 10 s](bug-copy-purge-upgrade-fail-on-corrupt-replies.md), or after a given timeout.

A reload of the users file [visits every connection](bug-revoked-connections-fill-max-clients.md). In a routed snapshot, reads with a bound that were queued behind a refused read are [sent one at a time](bug-routed-snapshots-wait-once-each.md), with `MAXSTALE` only until one succeeds.
A transaction of the PHP example takes [one more round trip](bug-php-crashes-on-truncated-status.md).

A follower that catches up [repeats the GET](bug-catch-up-downloads-large-segments-serially.md) of a segment that exceeds its share of the window, more than once if sizes vary widely.

Thinning [reuses no verification](bug-thinning-reuses-outdated-verification.md). With frequent imports it reads the log again, and keeps a checkpoint for up to 5 minutes longer.
With an import every 1.4 s, an independent tester (a model) saw 6 to 9 kept checkpoints instead of 3. Since that measurement, a checkpoint [whose predecessor has changed](bug-thinning-behind-unverified-predecessor.md) is also verified again.

A backup keeps one [empty hot set](bug-minio-recreates-deleted-objects.md) per key namespace and follower that ran on it.
Saving a hot set [takes a GET of the root](bug-copy-misses-concurrent-hot-set.md), and `fstore copy` one more listing. A copy fails if the store becomes full after its root and refuses to empty a hot set.

A primary [connects to its predecessor's address](bug-replaced-primary-names-itself.md) every 2 to 3 s, until a node there no longer answers as a primary.

A candidate can be [replaced](bug-successor-with-stalled-listings.md) if one step of its takeover lasts over 13 s, even if it would have completed.

After a corrupt reply for the root or the claim of `--to`, `fstore copy` sends up to four more GETs.
