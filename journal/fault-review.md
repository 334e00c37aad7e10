# Review of the row cache and of changed fault tests

The reviewer is a model that had written none of the reviewed code or tests.

## The row cache

Reading the code found no stale or foreign value.

| Case | Why the value is right |
| --- | --- |
| A pinned snapshot | An entry of a later checkpoint is refused, and an earlier one has not changed since |
| A row offered while an adoption runs | Insertion and the start of the update share the mutex, and only the newest checkpoint's rows are inserted |
| A restart from a checkpoint | The new snapshot is above the maximum until the minimum has been raised. Both are sequentially consistent. |
| A failed adoption | The next update is not continuous, and raises the minimum above every existing entry |
| Skipped checkpoints, a missed cut | The updater and the commit select the same memtables. One that spans the cut stays, and hides its rows. |
| Imports, truncation, renames, drops, the primary's conditions | Entries are keyed by table id, which is resolved first and never reused |
| Equal hashes | A hit compares the key. An update evicts the other row, and inserts a right value. |
| A row taken for a page | It needs a random page id that equals a table id, and equal 64-bit checksums |
| Lifetime | A row is retired like a page, and is used in the same read section |

**The simulation never reached it.** Its caches of small pages fill their table before their bytes, so they never counted
as full, and its clients rarely repeat a get. A quarter of the seeds now have a cache of 4 KiB, pages of 800 B, and
clients for four hot rows. 1,901 of 20,000 seeds update cached rows.

| Mutation | Failing seeds of 600, all `read-result` |
| --- | --- |
| `cached-row-update` | 17 (0 before) |
| `cached-row-checkpoint` | 15 |
| `cached-row-restart` | 6 |
| `cached-row-late-insertion` | 9 |

The comparison with the maximum guards two statements without a suspension between them, so no seed can reach it.

The first real-process workload passed without `update_row`, as did ten variants: `--memory-cache 1MiB` left 128 KiB,
from which probably every adoption's warming evicted all rows. With 16 MiB the mutation fails.

## Three rare failures

**No candidate finished the store check.** A candidate that has met a full store collects garbage until the term changes.
On a store slower than the retention, it deleted the object under every trial. A longer lifetime for these objects would
only move the limit, and a name that no collector deletes would leak after a crash. A candidate's collector now leaves
them to the next primary. A running primary can still restart another node's check, but then there is a primary.

**A 9-byte object leaked.** The guess was an identity challenge. It was the token of a resumable import, which was uploaded
before the journal named the import. After a kill between the two, the rerun began another import, and the first kept
its token for its lease of an hour. The journal is now written first. A token PUT that lands after the rerun has looked
for it still stays until the lease ends, because the rerun cannot tell that import from one in a copy of the database.

**A closed loop was refused.** A starved client finds many replies waiting and sends one request for each, so its backlog
grows in steps, as an open loop's does. The server cannot see unread replies. Its only evidence is the window that the
client has shown before, so the backlog must now exceed the largest recent burst by half. A burst after a pause would
hide an open loop for good; therefore a backlog of 64 KiB always suffices, and the estimate ends with a detection or
after 10 s below half of it. With twelve copies on six CPUs, the sliding-window test failed 4 of 24 runs without the
condition and 0 of 24 with it. The open-loop test passed 24 of 24 with both. The overload benchmark was not repeated.

## Changed tests

| Change | Verdict |
| --- | --- |
| `ClusterFixture::start_cluster` waits for the streams and deletes challenge objects | Sound. It changes only the setup. Faults during the first challenge are left to the simulation, whose garbage check has to see such objects collected. |
| `VerifierTest` ignores challenge objects | Sound. They hold no data, and every other object is still counted, damaged and deleted. |
| The injector's takeover faults skip the store check and challenges | Sound, and stronger: those requests had absorbed the faults meant for seals. Store fault windows are applied before the exemption, and still hit them. |
| Values that compress | Weakened. `test_stored_bytes_return_to_twice_the_live_data` compared compressed bytes with a bound in plain bytes. The dropped-connection, unreadable-pack, inspect and large-table tests had far smaller packs than intended. All have incompressible values now, different in each row, with unchanged limits. |

A second reviewer, also a model that had written none of them, checked these:

| Change | Verdict |
| --- | --- |
| 6bec8e4: a follower remains a target until its late restart serves | Right in intent, but weaker than necessary. It excused every failure until the first second without one, so a follower that served but refused some reads in each second stayed uncounted. Now only seconds without an answer, or with `LOADING` or a connection error, extend a target. A follower that never serves still fails the test. The implicit limit of one phase on a restart is gone; the test was never meant to assert latency. This tightening is the reviewer's own, and has had no review. |
| 6bec8e4: 2,000 merchants instead of 20 | Sound. The failed write was never sent, so it said nothing about the server. Rates, bytes, timeouts and the requirement of no failure are unchanged. A stall of schema changes now fails the test by this route after 5 s, not 0.5 s, and the tables are smaller. |
| f51b844: the prewarm timeout test asserts that the node stays cold | Sound. The promise was reversed on purpose. The test still requires reads while pages are withheld, and now also warmth within 1 s of their release. A new test covers failing requests. |
| ee12088: the lag test waits until the primary is verified | Sound. `primary_address` appears only after the verification, which needs the store. Only the setup changed. |
| d773b27: the installation test looks for `libzstd`, not `lz4` | Sound. It checks that an installation needs no dependency of the tests or experiments. The product now links LZ4, and only the compression experiment looks for `libzstd`. A plain `zstd` would match libcurl's flags. |

## Open

About 1 seed in 6,000 to 20,000 fails the coverage check. In the one that was examined, a zone had disks of 32 KiB and
1.5 MiB and one copy of 1.3 MiB. The small disk could not hold its random share, and the large one, which had room for
everything, does not take packs that it does not own. Those reads go to the store and are right. The check is unchanged.
A disk that holds a whole copy could own every pack under `--cache-copies auto`; the copy count already assumes that.
