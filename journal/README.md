# Journal

Each file records one design decision: the problem, the options with their measurements, what failed, and the choice. A file describes the code
at the time when it was written. The [manual](../docs/README.md) describes the current product.

The files named `bug-*.md` are not listed here. Each records one bug, and is named after its symptom.

## Tables, checkpoints and adoption

- [Adoption](adoption.md)
- [Busy followers fell behind](adoption-lag.md)
- [Table layout](table-layout.md)
- [One tree walker](tree-walker.md)
- [Merges on large tables](bounded-merges.md)
- [Compaction beside the checkpoints](compaction.md)
- [Write amplification on JSON rows](write-amplification.md)
- [Pages of 4 KiB or 8 KiB](page-size.md)
- [Page compression](page-compression.md)
- [Publishing snapshots to readers](snapshot-publication.md)
- [The memory of snapshots](snapshot-budget.md)
- [Warm handover](warm-handover.md)
- [A deadline for warming](warming-deadline.md)
- [Garbage collection](garbage-collection.md)
- [Formats that can evolve](format-versions.md)
- [Writing only the newest stored format](old-formats.md)
- [Subsystems and page sources](source-layout.md)
- [The primary's control thread: rows per second, and the commit's latency](write-throughput.md)
- [Warming from the new packs](warming-from-packs.md)
- [Where the time goes at the peak](time-at-the-peak.md)
- [The cost of adoption at the peak](adoption-cost.md)
- [Checkpoints every 6 s in a long run](slow-checkpoints.md)

## The log and its primary

- [Where the log is durable](log-durability.md)
- [One interface to the log](log-interface.md)
- [Checking the quorum log's protocol before building it](quorum-log-model.md)
- [Putting the quorum log into the nodes](quorum-log-in-nodes.md)
- [How a log node stores batches](log-node-storage.md)
- [The operator's side of the quorum log](log-node-tools.md)
- [Replacing a log node without a pause](generation-overlap.md)
- [One state machine for a node's role](role-state-machine.md)
- [Deciding when to take over](failover.md)
- [Planned switchovers](switchover.md)
- [Identity of the primary](identity.md)
- [Position gaps between terms](position-gaps.md)
- [Restoring the last segments of the log from a node](lost-last-segments.md)
- [One check of the root in nodes, and `fstore repair`](root-check-and-repair.md)
- [Losses and wrong answers that stay open](open-losses.md)
- [A late DELETE after a rollback](deletion-expiry.md)
- [Proofs of freshness in one round trip](parallel-proofs.md)
- [Where a commit's time goes](commit-latency.md)

## The read path

- [The cost of a read](read-path.md)
- [One request path](request-path.md)
- [Reads fetch only what they need](read-amplification.md)
- [Reader latency without pinning](reader-scheduling.md)
- [Why log nodes slowed cached reads](polling-beside-log-nodes.md)
- [Reader stalls around adoptions](reader-stalls.md)
- [Every CPU serves, and connections move](connection-migration.md)
- [epoll or io_uring](io-uring.md)
- [Long reads of rows that are not in memory](long-cold-reads.md)
- [CPU time per miss](miss-cpu.md)
- [The miss path under load](miss-path.md)
- [Client sessions](sessions.md)
- [A read names its snapshot](named-snapshots.md)
- [What limits a follower at the peak](peak-workload.md)
- [What a busy reader thread spends](busy-readers.md)

## Memory and disk caches

- [The memory limit](memory-limit.md)
- [Fewer device reads: eviction by hits per byte, and compressed entries](memory-tiers.md)
- [Rows in the memory cache](row-cache.md)
- [Admission and eviction of cached rows](row-eviction.md)
- [An allocator for the cache's entries](entry-heap.md)
- [The disk cache](disk-cache.md)
- [A disk cache of whole packs](pack-cache.md)
- [Linux AIO, io_uring or threads for disk reads](disk-io.md)
- [The disk's queue](disk-queue.md)
- [Submitting disk reads without blocking a reader](disk-submission.md)
- [Prewarming](prewarming.md)
- [Sampling the hot set](hot-set-sampling.md)
- [Restarts under full load](restart-under-load.md)
- [Readiness and draining](readiness.md)

## The shared cache

- [Placement and fills of the shared cache](cache-placement.md)
- [The local disk as one copy among several](copy-selection.md)
- [Reading from peers](peer-reads.md)
- [Peer reads on a congested network](peer-congestion.md)
- [Slow members, and what members hold](slow-members.md)
- [One queue of fills](fill-queue.md)
- [A slow member that joins the shared cache](joining-slow-member.md)
- [What 1,000 followers would need](many-followers.md)
- [Structures per pack at 4 and 40 TB](pack-count.md)

## The router

- [The router](router.md)
- [The router's links](router-links.md)
- [Affinity by tenant](router-affinity.md)
- [The router's slow seconds](router-latency.md)
- [Monotonic reads for a connection pool](router-positions-by-tenant.md)
- [One rule for changed users on nodes and routers](rights-on-nodes-and-routers.md)
- [The router under overload](router-overload.md)

## Tenants and overload

- [One admission mechanism that knows tenants](admission.md)
- [Refusing reads beyond a thread's capacity](read-overload.md)
- [Recovering from an overload](overload-recovery.md)
- [Isolating writes](write-isolation.md)
- [Memory that clients control](client-memory.md)
- [Slowing writes that outrun their merges](write-throttling.md)
- [Usage counters for billing](usage-counters.md)

## Features for applications

- [The change feed](change-feed.md)
- [Redis's string commands](string-commands.md)
- [Integer cursors for SCAN](scan-cursors.md)
- [The Python client](python-client.md)
- [Stock clients and load balancers](stock-clients.md)
- [Audit of expiry, string commands and the change feed](audit-of-expiry-strings-and-feed.md)
- [Expiring rows](expiring-rows.md)
- [The log clock as a range](log-clock-range.md)

## Operations

- [History and restore](history.md)
- [Copying a running database](copy.md)
- [Verifying the packs of earlier copies](copy-verification.md)
- [Erasing deleted rows](purge.md)
- [The deadline of a purge](purge-deadlines.md)
- [A purge of a versioned bucket](purge-of-versioned-buckets.md)
- [Import and export](import-export.md)
- [Protecting imports and exports from garbage collection](import-leases.md)
- [Verifying a large, live database in bounded memory](verification.md)
- [Metrics, probes and the log without a cost to readers](monitoring.md)
- [Health](health.md)
- [Attributing slow seconds](flight-recorder.md)
- [Configuration and packaging](installation.md)
- [A newcomer follows the manual](newcomer-test.md)
- [Access control](access-control.md)
- [TLS](tls.md)
- [A standby that follows its source](standby.md)

## The object store

- [S3 client: threads, timeouts and hedging](s3-client.md)
- [Credentials](credentials.md)
- [Checking the store](store-check.md)
- [Page store: visibility, file names and timers](page-store.md)

## Measurements

- [Baseline](baseline.md)
- [Peer comparison](peers.md)
- [Prior art](prior-art.md)
- [Load generator](load-generator.md)
- [The SSD benchmark](ssd-benchmark.md)
- [The capacity of version 0.3.0](capacity.md)
- [Growing one dimension at a time](scale.md)
- [Scaling across machines](scale-out.md)
- [The fleet benchmark](fleet-benchmark.md)
- [Serving 4 TB from eight followers](large-database.md)
- [Soak runs](soak.md)
- [Log nodes against a faster bucket and the peers](quorum-log-figures.md)
- [Measurements of version 0.5.0](performance-0.5.0.md)
- [Performance of version 0.3.0](performance-0.3.0.md)
- [Performance of versions 0.1.0 and 0.2.0](performance-0.2.0.md)
- [Final measurements](final-measurements.md)
- [What the fixes of 0.4.0 cost](cost-of-fixes.md)
- [What the fixes after 0.5.0 cost](cost-of-fixes-0.6.0.md)
- [The commits behind the figures](measured-commits.md)
- [Where the time goes](where-the-time-goes.md)
- [An hour at the peak, with faults](peak-soak.md)
- [The soak and the run at 4 TB, for version 0.6.0](many-machines-0.6.0.md)

## Tests and reviews

- [Simulation](simulation.md)
- [Simulating damage to the store](simulated-damage.md)
- [Simulating the log nodes](simulated-log-nodes.md)
- [Checking every answer](history-checker.md)
- [Fault runs on separate machines](fault-runs.md)
- [Audit of the guarantees](promise-audit.md)
- [Auditing log nodes on real processes](log-node-audit.md)
- [Leads that testers of 0.3.0 had not reproduced](leads.md)
- [Attempts to break earlier fixes](review-of-fixes.md)
- [Review of the protocol code](protocol-review.md)
- [Review of the row cache and of changed fault tests](fault-review.md)
- [Review and tests of the disk tier](disk-cache-review.md)
- [Review of the write path and the memory cache](write-and-cache-review.md)
- [Review of changed checks, the read path and the history](test-review.md)
- [Review of the tests that changed after 0.4.0](test-review-0.5.0.md)
- [Allowances of the checks, skips and expected failures](check-allowances.md)
- [A fault test that injected no fault](cache-directory-test.md)
- [The time of a full test run](test-time.md)
- [The final promise audit of 0.5.0](promise-audit-0.5.0.md)
