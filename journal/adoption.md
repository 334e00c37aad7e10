# Adoption

**Problem.** A follower must move to a new checkpoint every second while it applies 20 schema changes a second and
serves 250 sessions. Three failures are known from other systems: a metadata walk under the exclusive lock that takes
longer than the checkpoint interval; the invalidation of every handle, after which sessions race to reopen them; and a
plan that a schema change between the two phases has made stale.

## The options, measured

[docs/performance.md](../docs/performance.md) has the method and the current figures. These are from the first
comparison: medians of three alternate runs over the 25 s after a cold restart, on 7 vCPUs shared with other jobs.

| Option | Lock held by adoption | By sessions | Longest schema-change wait | Lag p99, warm | Handles opened/s | Read p99, warm | Plans discarded |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Full walk under the lock, all handles invalidated | 8.6% | 4.7% | 115 ms (worst 3,972) | 36 ms | 13,039 | 61 ms | 0 |
| Two phases, all handles invalidated | 0.001% | 5.3% | 395 ms (worst 933) | 2 ms | 13,266 | 12 ms | 0 |
| Two phases, full walk, retry reads the catalog again | 0.0015% | 0 | 115 ms | 1.8 ms | 3,923 | 5.2 ms | 47 |
| The same, retry repeats only the diff | 0.0015% | 0 | 111 ms | 4 ms | 3,893 | 14 ms | 19 |
| **Chosen:** diff of manifests, rebase, changed handles | 0.00013% | 0 | 72 ms (worst 194) | 3.5 ms | 3,878 | 15 ms | 0 |

Single runs of the last four rows had a read p99 between 3.3 and 33 ms, set by the other jobs on the machine. The runs
do not rank those four by latency, and the product was not the lowest. A second comparison, on 8 vCPUs that nothing
else used on a busy machine, did separate them: the warm read p99 was 56, 4.6, 2.4, 1.7 and 1.7 ms in the order of the table, and the longest
schema-change wait 240, 301, 72, 15 and 7.6 ms. Invalidating every handle thus costs latency even with a warm cache.

All the alternatives are milder than the known failures, for reasons that are themselves design choices:

- The full catalog is a few shards and manifests read in one parallel round, so a walk over 16,000 tables takes about
  90 ms, not 2 s. Lag spikes once a second but has no positive slope.
- Pages are cached by identity, not per handle, so a reopen needs the store only while the cache is cold.
- Nobody spins on the lock.

**Wrong guess: that discard-and-retry would starve.** It needed three attempts per adoption and kept up. An attempt of
duration t succeeds with probability e^(-rate × t) if changes are independent, so it should starve at a few times this
rate or table count. That was not measured.

**Wrong guess: that a FIFO lock is the kindest.** The first schema lock was handed to the next waiter, which then held
it until its event loop ran. On busy CPUs a convoy formed: in one run each, sessions held the lock 85 to 99% of the time
long after the cache was warm, schema changes waited about 0.7 s, and 32% (locked walk) and 74% (two phases) of the
reads failed. That looks like the known failure, but it measured the lock and not the design, so the comparison uses a
lock that a running thread may take. It shows how little margin a design has once sessions need a global lock.

## The product's choices

- **Log application owns name → id, and adoption owns id → handle.** Ids are never reused. A create or a rename
  therefore cannot invalidate a plan; only a drop can, since the plan would bring the handle back.
- **Rebase instead of retry.** The memtables list their schema changes, so a stale plan is repaired by erasing the
  dropped ids. The cost follows the number of changes, and no I/O is repeated. More than two operations are rebased
  outside the lock first, at most 16 times.
- **The target checkpoint stays fixed while the log catches up.** A lagging node that always chased the newest
  checkpoint would adopt none, and its overlay would grow.
- **Warming precedes the swap.** The swap discards the memtables that served the newest rows, so their pages must be
  cached by then. Adopting late costs only overlay memory.

Each safeguard was removed in turn, to see whether the tests notice:

| Removed | Failing scenarios, of 120 | Failing model seeds, of 16 |
| --- | --- | --- |
| `validate_plan` | 20 | 16 |
| The schema epoch check | 60 | 16 |
| The erase in `rebase` | 36 | 16 |
| The filter of dropped tables in `prepare` | 12 | 7 |

## Cost by table count

`build/release/bin/adoption_cost` runs 500 adoptions per cell on the real engine, with changed tables spread evenly
over the ids. It writes 64 MiB before each phase to empty the CPU caches (32 MiB of L3). One run, on one vCPU of the
same loaded machine. The goal for the locked step is a p99 of 20 µs.

| Tables | Changed | Prepare p50 | Locked p99, no drop between the phases | 8 drops | 80 drops | 8 drops, caches not emptied | 8 drops, limit 0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 10 | 0.04 ms | 3.9 µs | **20.4 µs** | 2.3 µs | 2.2 µs | 2.6 µs |
| 16,000 | 160 | 0.38 ms | 3.8 µs | **29.5 µs** | 2.7 µs | 4.0 µs | 3.2 µs |
| 16,000 | 16,000 | 6.6 ms | 3.8 µs | **39.6 µs** | 2.4 µs | 9.3 µs | 3.2 µs |
| 160,000 | 1,600 | 4.8 ms | 4.3 µs | **39.0 µs** | 2.4 µs | 10.7 µs | 3.2 µs |
| 1,000,000 | 10,000 | 34 ms | 4.8 µs | **48.2 µs** | 3.1 µs | 13.4 µs | 2.9 µs |

**With the first limit of eight, the goal was missed when one merchant's eight tables are dropped between the phases and the caches are cold.** Eight
operations are rebased under the lock, and 80 outside it, which is why more drops look cheaper. The erases account for
the whole excess, and the step is 3.6 to 9 times faster with warm caches, so cache misses dominate: on the map's nodes
and, judging by the code, on the reference counts of each copied node's children.
The last column is a build with `kMaxLockedSchemaChanges = 0`, which
meets the goal everywhere. When a plan is rebased outside the lock, the figure leaves out the earlier acquisition that
only validates the plan and counts the changes.

The limit is now two, so that a single drop or truncation still needs only one acquisition, and the reported time
includes the earlier acquisitions. One run of 200 adoptions per cell then gave a p99 of 2.7 to 4.5 µs without drops and
5.1 to 7.8 µs with 8 or 80, for every size above.

In the product `prepare` runs directly before the commit, so the caches are warmer than here and few drops fall between
the two: in the cluster runs above the lock was held for 1.3 to 2.2 µs per second.

An idle table with a 23-byte name, a base and two runs takes 438 bytes in the snapshot at 1,000,000 tables and 448 at
16,000. A `Catalog`, which the primary also keeps and a follower holds while it loads, takes 304 more.
