# Audit of the guarantees

The audit is independent of the product's code: it lists the promises, records clients under faults and checks the record.
Its code is in `tests/audit/`; [testing](../docs/testing.md) has the commands. **No node has given a wrong answer.**
The first audit found two availability defects in the S3 client. The [second](#second-audit) found seven defects in the
import and export tools, one of which lost acknowledged writes. All are fixed. The [third](#third-audit) found none in the
product. The [fourth](#fourth-audit) found four defects, none of which changed an answer or lost a write. All are fixed.
The [fifth](#fifth-audit) found one in the router, which let an earlier write overwrite an acknowledged one. It is fixed.
The [sixth](#sixth-audit) found six in restores, the history's window, purges and `fstore upgrade`, two of which could delete a history or a backup. All are fixed.

## Promises and their checks

Counts are evaluations in the 14 complete runs listed under [Runs](#runs).

| Promise | Check | Count |
| --- | --- | --- |
| A read is the exact state at its position: gets, every scan clause, table lists, `NOTABLE` | `read_result` | 549,747 |
| Writes and transactions are atomic and apply in position order; a committed `ROW.CAS` was true | `committed_write` | 39,029 |
| A commit has a unique position below 2^53, above all seen before it was sent, across primaries | `commit_order` | 40,154 |
| `EXISTS`, `CONFLICT` and `NOTABLE` are true at their position, and name the first failing command | `rejected_write` | 26,510 |
| They reflect all acknowledged writes, also on a deposed primary | `rejection_order` | 26,510 |
| A refused write changes nothing; an indeterminate one applies wholly or not at all | The replay | 36,248 refused, 1,748 indeterminate |
| An acknowledged write survives the loss of every node and disk | A full scan after that loss | Every run |
| Positions never decrease on a connection, pipelined or not | `session_order` | 617,420 |
| A first read without `AFTER` has all that any node has served or reported | `first_read` | 11,082 |
| A node never serves or reports less than before, across restarts | `node_order` | 517,894 |
| `AFTER`, `MAXSTALE`, `LATEST` | `after`, `maxstale`, `latest` | 117,017; 93,840; 31,623 |
| `checkpoint_id` increases on a connection and on a node, and names one checkpoint | `checkpoint_order`, `checkpoint_identity` | 991,583; 522,781 |
| A snapshot keeps its position across adoptions, and expires at its timeout, not before | `snapshot_*` | 46,493; 9,865 expired |
| A write gets a reply within `--write-timeout` | `write_timeout` | 104,660 |
| Only documented error codes; an oversized key aborts its command or transaction | `error_code`, `limit` | 799,318; 376 |
| Corrupt pages, from the store or the disk cache, are never served | `read_result` | |
| Recovery within 30 s, without an operator; exit status 0 on SIGTERM | After each fault | 220 faults |

Not checked here: latency, memory bounds, startup errors, failed logins, and limits other than the key's. The write
timeout of 2 s has a margin of 5 s for a loaded machine, against a store outage of 8 s. `MAXSTALE` is measured from the
send time, because a client cannot see when the reply was produced.

## Method

Four nodes: three promotable, two with 1 MiB of memory cache, two with a disk cache. Retention is 3 s. Twenty sessions
work on three groups of tables and reconnect to random nodes. Two groups get every command, with empty, binary and
maximal names, keys and values; the third gets contended counters and transfers across tables.

The faults are SIGKILL of the primary, a follower or all nodes; SIGTERM; SIGSTOP of either role; one or two `PROMOTE` at
once; isolation of either role; random one-way partitions; and a paused or killed store. Half run on top of three random
store faults. A restart finds its disk cache intact, deleted, corrupt or old. Just before a paused or isolated node comes
back, it is sent first reads, `LATEST`, `MAXSTALE` and failing writes.

Positions give the order of acknowledged writes, so only indeterminate ones need a search. The replay keeps every state
that they allow. It assumes that such a write cannot follow one that was sent after its reply, which is stricter than the
manual and has held.

**The checker detects violations.** `test_checker.py` plants 27 in a small history, at least one for each check. Every
run also relabels one real commit as refused and requires a violation. A binary that skipped the freshness checks and
replied `UNAVAILABLE` instead of `INDETERMINATE` failed `latest` (258 times), `maxstale` (206), `first_read` (113) and
`read_result` (6,227).

## Runs

On 8 cores shared with other work, at load averages of 40 to 90. The 14 complete runs have 802,228 operations.

| Commit | Form and seeds | Result |
| --- | --- | --- |
| dadf93c | Short 1 | Three false reports, not counted: the recorder sent a value's digest as `EXPECT` |
| dadf93c | Short 2 | Passed; no disk cache yet |
| b52561c | Long 3 | Passed; no disk cache yet |
| 81db4a0 | Short 1, 5 to 11 | Passed |
| 81db4a0, and a draft of ab42d77 | Long 4, four times | Three missed the recovery limit and one was interrupted; see below. Their histories were not checked. |
| 81db4a0 with the fix of ab42d77 | Long 4, in its own session | Passed; longest recovery 19.8 s |
| ab42d77 | Short 1, 12, 13 | Passed; longest recovery 2.2 s |
| 33579a6 | Long 5, not in the counts | Passed with 156,173 operations; longest recovery 2.7 s |

## Findings

**Silently dropped connections made the store unreachable for two minutes** (fixed in 81db4a0). When a NAT loses its
state, pooled connections swallow requests while new ones work. Each retry took the next dead one. A follower with 864
refused every miss for 115 s, until libcurl's idle limit. A stall now expires the connections that were idle throughout
it, and the first miss is served after 2.9 s. No test had this fault: the proxy always delivered the data in the end.

**Page fetches crowded out a node's own log and root requests** (fixed in ab42d77). With more misses than its path to the
store could carry, a node kept up to 1,024 fetches in flight and retried each on a new connection. Reads now have a
concurrency limit that halves on stalls. With 150 misses/s on a proxy that forwards 100 requests/s in order:

| Version | Queue on the path, which every request waits for |
| --- | --- |
| Before | 3 to 16 s, against a stall timeout of 1.5 s |
| Halving the limit | Up to 6 s for the first 20 s, then 0.3 to 1.1 s |
| Halving the number in flight (chosen) | 0.6 to 1.2 s |

Still open, and stated in the guarantees: under that overload about 95% of the misses are refused, not a third. The
queue is first in, first out, and longer than a reader waits. Dropping fetches that no reader awaits should help.

**The recovery limit was missed because the proxies had no CPU time.** The first guess was the defect above, but seed 4
failed with its fix too. The second was contention for the GIL, but one thread for all proxies was worse. Measuring
settled it: the store answered a direct GET in 10 ms while one through a proxy timed out, and the test runner had 0.1 to
0.2 of a core and was otherwise waiting to run. The kernel shares CPU time by session. Each server has its own, and the
runner shared one with the compilers on the machine. In its own session it used 0.9 of a core and passed with the same
seed, load and limits. The audit's client processes now leave the runner's session too. The long form still saturates
the Python proxies at times, which probably explains its slow recoveries.

**The manual** said that a node never serves a lower position than before, without excepting pinned snapshots. Corrected.

## Review of the proxy change in eb6a034

The replacement is as strict. A blocked direction still holds data, ends of streams and new connections, a heal still
takes effect within 20 ms, and no limit or workload changed. One difference is stricter: going from a two-way to a one-way
block releases nothing until the full heal.

The failure that led to it did not recur on MinIO with either proxy. During a one-way partition of 60 s the follower with
the small cache opened 55 connections a second, one per attempt, so there is no reconnect storm. It was fresh 4.9 s after
the heal with the new proxy and 8.1 s with the old one. Its symptom, GETs that keep timing out long after a heal, did
recur in the audit with the new proxy. Polling was therefore at most a part of the cause; the starved proxies and the
missing concurrency limit are the likely rest.

## Repeat after the later fixes

`pytest -s tests/audit --long --seed=7` on 6a6c361 passed, with a longest recovery of 1.7 s.

## Second audit

It covers what was added since: imports, exports, users, TLS, batched lookups, overload, a full store, the Python client
and verification. The expected behaviour was taken from the manual, without reading the implementation. Counts are
from the three long runs on d4ad0e4, which passed.

| Promise | Check | Count |
| --- | --- | --- |
| An import's tables appear together at one position, once, and replace exactly their namesakes | `read_result`, `export_result` | 998,994 reads |
| An import that reports success is visible from that position on; one that reports failure never is | `import_outcome` | 615 |
| An export, CSV or JSON Lines, is the sorted state at its position, has all acknowledged writes, and imports back | `export_result`, `latest` | 528 |
| The tools outlast faults, and fail only for an existing table, a signal or an ended lease | `error_code` | Every tool run |
| A failed export leaves no file | An assertion | Every failed export |
| A merchant gets `NOPERM` for another's table, also between batched gets and after a pipelined `AUTH`; its `TABLE.LIST` has only its own | `rights`, `read_result` | 10,616 denials |
| Gets in pipelines of up to 300 are exact during renames, truncations, drops and replacing imports | `read_result`, `session_order` | |
| `INFO` and reads agree on their order within a pipeline | `node_order` | |
| A Python session reads its writes, never goes backward, also from its token, and repeats no write | The replay, `after`, `latest` | 25,772 calls |
| `fstore inspect --verify` finds no damage, live under faults and at the end | `error_code` | 100 |
| Killed imports and deposed primaries leak nothing | No pack remains after all tables are dropped | Every run |
| A primary that cannot write is replaced; a full store and overload end without an operator | Recovery within 30 s | |

Not checked: reloading of rights and certificates, nodes without a users file, named columns and malformed input,
imports larger than the sort's memory, exports to a pipe, and the Python client's scans and snapshots. The full store is
simulated by status 507 for a while, so collecting garbage to make room is not exercised.

### Changes to the method

Every node requires a user, and TLS with an odd seed. Two nodes have one reader thread, which all merchants share. A
fourth group of tables receives imports from two importers, beside ordinary writes. They run plainly, with
`--resume-dir`, or staged, and get SIGKILL, SIGTERM or a pause beyond a lease of 3 s. The long form has four more faults:
a full store, a primary whose PUTs fail, slow page fetches, and a flood of writes while checkpoints stall. The short form
waits 0.3 s between faults instead of 1 s, to stay under a minute.

A killed import can commit at any later time, and keeping each one pending would multiply the replay's states. So each
import also creates a marker table that nothing drops. The first listing with the marker bounds its position, and an
import whose marker never appears must have no effect. `test_checker.py` now plants 36 violations. One of them showed
that the replay first let a successful import stay unapplied until the next listing; it no longer does.

### Findings

| Defect | Found by | Fixed in |
| --- | --- | --- |
| **A repeated `import --replace --resume-dir` replaced its tables twice, and lost the writes in between.** It deleted its journal about 30 ms before it printed its result, and a kill in between left no sign of the commit. It now leaves a receipt. | Long 21: seven reads returned imported rows that had been overwritten | c5851f3 |
| An import that had committed exited with the error `import N is committed`, when replies to it were delayed for longer than its lease. | Long 21, `import_outcome` | a941e2b |
| An import that had committed reported a plain failure, when it could ask again only after its lease. It now reports that all or none was imported. | Long 22, `import_outcome` | a941e2b |
| An import or export that started during a store outage failed after 2 s, whatever `--retry-timeout` was. | Short 2 and 3 | 5f9cb73 |
| An import failed at once on a full store, instead of retrying. | Long 22 to 24 | c5851f3 |
| A repeated commit printed the position of the repetition as its own. It now says "at or before". | A manual trial | c5851f3 |
| A kill could leave the new receipt empty, so the next run named no commit. It is now renamed into place. | Long 22 | d4ad0e4 |

Wrong guesses: an import that ended with `READONLY` looked like a failure to follow a failover, but 334 runs during 50
promotions all passed. The tools print their last error on SIGTERM, which probably explains it; the audit now records its
signals, and no such failure has occurred without one. Stalling the log did not reproduce the second and third defect,
because a stalled primary lets no lease end. Blocking the replies and pausing the tool did.

The guarantees still said that a primary that cannot write is not replaced, which contradicted both the operations page
and the cluster.

### Runs of the second audit

On 14 to 18 cores shared with other work, at load averages of 30 to 55, up to four runs at once.

| Product | Form and seeds | Result |
| --- | --- | --- |
| Before 5f9cb73 | Short 1, three times | Passed |
| Before 5f9cb73 | Short 2, 3; long 21, 22 | Failed with the defects above. Only long 21 reached the checker. |
| 5f9cb73 | Short 4, 5 | Passed |
| 5f9cb73 | Long 23, 24 | Failed only on the full store |
| c5851f3 | Short 1 | Passed |
| c5851f3 | Long 21, 22 | One `import_outcome` violation each |
| b941b40 | Long 21, 25 | Passed; longest recovery 3.9 s |
| b941b40 | Long 22 | Failed on the empty receipt, before the checker |
| d4ad0e4 | Long 22, and the new seeds 31 and 32 | Passed; longest recovery 4.6 s |
| d4ad0e4 | Short 1 | Passed in 53 s |

After two later changes (a deposed primary names its successor; other threads keep off pinned readers' CPUs), the unchanged
long form passed again on 128197a, with the new seeds 41 and 42.

## Third audit

It covers merges in steps, write throttling, imports that are validated in slices, the divided log backlog, the
replacement of a primary that cannot upload checkpoints, the new HTTP client, prefetched pages, direct reads of the disk
cache, and refusals for overload. Unlike the second audit, it began with a review of the changes, from 530409f to 4d0b6cc.
**Neither the review nor the runs found a wrong answer, a lost row, a crash or a leak.** The one defect was in the manual:
a24c3e0 ran clang-format over the command reference, which destroyed its tables. ad78186 restored it.

The earlier audits' tables and imports are too small for most of this, so there are three new tests. Counts are from their
four long runs on d32de8b and 4d0b6cc.

| Promise | Test | Count |
| --- | --- | --- |
| Gets and scans are exact while merges run in steps, across deletions of whole subtrees, truncation, re-creation and failover | `test_large_tables.py` | 824,774 gets; 273,011 scans; 87 partial steps observed |
| Pipelined transactions commit in order and once, also when throttled | The same | 12,714 commits; 559 refused as throttled |
| Pipelined reads are exact on a follower with 16 MiB of memory and a disk cache | The same | 1,288,764 disk hits |
| A primary that cannot upload packs or manifests is replaced | The same | 12 |
| The store verifies, and keeps no pack once the tables are dropped | The same | Every run |
| An import of thousands of tables applies to the names at its position, on the primary, a follower and a new node | `test_large_imports.py` | 200 imports |
| A refusal for overload changes no snapshot, transaction or order of replies | `test_shed_reads.py` | 960,670 refusals, 411,855 in snapshots |

Replaying 120 MB of rows with indeterminate writes would be too slow. Instead each table has one writer, whose
transaction N also sets a version row from N - 1 to N with `ROW.CAS`. A retry is then safe, the content is a function of
the version, and readers check each reply at once. A `CONFLICT` without an earlier failure would reveal reordered writes.

A partial merge step is visible from outside as a checkpoint without log that changes a table's stored rows but not its
number of runs. The tests require such a step, a throttled write, a disk hit and a refusal inside a snapshot. They cannot
see whether a log backlog was divided or a read used prefetched pages, and only create the conditions for those. Two
planted bugs were each detected in the short form: a merge step that omits its first row, and an import that overlooks
the target of a concurrent rename.

Not checked: `import --replace` of a table in mid-merge (drop and truncation take the same path), a full store during a
merge, a store whose host name has several or changing addresses, and a path that is congested by bandwidth.

**A wrong first version.** The final scan of each table had to succeed at once, and seed 2 failed with `UNAVAILABLE` for
a pack that no longer existed. That looked like a lost pack. But in repeated runs such scans had lasted 2.8 to 5.3 s,
against a retention of 3 s that starts before a follower adopts the checkpoint, and their repetitions were exact. A read
that outlasts the retention time is refused, which the guarantees allow. The scan is now repeated until it is served; a
lost pack would still fail it, and the verification.

### Runs of the third audit

On 7 to 24 cores shared with other work, up to four runs at once. All passed, except for the run described above.

| Product | `test_guarantees.py` | The three new tests |
| --- | --- | --- |
| df4df8c, 33efd92 | Long 51 | Large tables: long 101 and 102; short 1 and 2; short 3 with ASan |
| d32de8b | Long 61 and 62; short 1; longest recovery 10.6 s | Long 63 and 64; short 1 |
| d32de8b with ASan | Long 71; longest recovery 7.4 s | Long 72 |
| 4d0b6cc | Long 81; longest recovery 11.6 s | Long 82 |
| 4d0b6cc with ASan | Short 83 | Short 83 |

## Fourth audit

It covers what followed version 0.1.0: identity checks, the client memory account and the request path, stored format 2, the
disk cache of packs, the row cache, peers, membership and draining. Like the third, it combines a review with recorded runs.

### Promises

All earlier checks apply unchanged, now with most reads served by the new tiers. Counts are from the four long runs with seeds 95
and 96, and include the copy's histories.

| Promise | Check | Count |
| --- | --- | --- |
| A read is the exact state at its position, from any tier, in either stored format | `read_result` | 1,745,385 |
| Sessions and nodes never go backward, whatever disk a node restarts with | `session_order`, `node_order`, `first_read` | 1,845,364; 3,363,090; 12,640 |
| Writes apply in log order; conditions that read from disks and peers are true | `committed_write` | 71,668 |
| `MAXSTALE` and `LATEST` | `maxstale`, `latest` | 158,747; 59,318 |
| Recovery within 30 s, also after the loss of every node and disk, with every acknowledged write | After each fault; a full scan | Longest 10.0 s |
| Cached and prefetched rows reach no user without the right | `rights` | 16,047 |
| Imports are atomic and exports exact, across the format upgrade | `import_outcome`, `export_result` | 764; 621 |
| A disk that is old, cloned, corrupt or from a copy costs only time, and so does a faulty peer | `read_result`; errors must have been counted | 141 and 428 disk errors, 325 and 468 peer errors, on one process |
| A copy of the prefix is independent, although it has the same id, member list and disks | Two histories, checked separately | 32,736 commits on the copy |
| `fstore upgrade` works under load and store faults; a draining follower exits with status 0 | Assertions | Every run |
| An abandoned import leaves no object | No pack remains after all tables are dropped | Every run |

### Method

`CacheAudit` reuses the clients and the checker. Four nodes have 2 MiB of memory, and a fifth is `--cache-only`. Four disks hold
two copies of each pack, and one promotable node has none. A new table has 16,000 rows of 500 bytes. Four fifths of its requests
use 80 rows in different leaves, so that the rows fit in the cache and their pages do not. Values have one length and compress.

The copy is taken from the running cluster, and starts on clones of two disks. Its follower starts first, while the copied root
still names the original's primary. Its clients write other values to the same keys. Its history begins with one write that stands
for the first scan, so what it inherits is compared between its nodes, but not with the original.

No counter shows hits of cached rows. After the load, each node must serve the 80 rows with fewer than 20 misses. That they are
also used during the load is shown by the first of three planted bugs. Each failed the short form with seed 1:

| Planted bug | Result |
| --- | --- |
| Adoption does not update cached rows | 326 `read_result` violations, one `committed_write` and one `export_result` |
| Every challenge succeeds | The copy's follower exits |
| Pages are not verified | The primary crashes |

A wrong first version cloned the disks as soon as they had any pack. In each of four runs, one of the two clones had under 1 MiB.
The audit now waits for two disks with 4 MiB.

### Findings

| Defect | Found by | Fix |
| --- | --- | --- |
| A follower that waited on an empty prefix answered a challenge by writing an object there. `fstore primary` then refused the prefix as foreign until someone deleted it. The nodes of an earlier cluster send such challenges to reused addresses. | Review: the opener's comment that the root is always the first object no longer held | A node without a root replies with a store error |
| The disk cache lists an import's objects, also those that are garbage after the commit. A node that came to own one after its deletion retried it and reported `store_failing` until the lease ended, by default for an hour. | Warnings in the logs of runs that had passed | A staged object that is not found is forgotten |
| An importer was killed while the PUT of its token was delayed. The resumed one found no token, took the import for a copy's, and left it open for its lease. | The check for leaked packs: long 92, and short 6 with TSan | The journal records whether the token is stored. If not, and the URL is the same, the import is aborted. |
| The token had no checksum, so one garbled GET had the same effect, and repeated all uploads. | Looking for the cause of that leak | It has one, and the read is retried |

Each has a test that fails without its fix. The logs do not tell which of the last two caused the leaks in the runs. The first
guess was a challenge object. The first conclusion was that an object that stays for one lease is documented behavior, and that only
the test was too strict. But the importer had been resumed as the manual says, so the product was changed and the test was not.

The review covered the session and its batches, deferred and prefetched reads, memory reservations, the disk source, the AIO queue,
the filler, the peer protocol, membership, the replication handshake and the order of shutdown. It found no wrong answer, dangling
reference, unbounded queue or row that bypasses the rights. That is evidence from one reading, not a proof.

Not checked here: latency; the bound of the client memory account, `/readyz`, the store check and clusters of mixed versions, which
have their own tests; several zones; a disk that hangs or is full, or loses power; and data of more than about 100 MB.

### Runs of the fourth audit

On 26 cores shared with other work, at load averages of 10 to 110, up to ten runs at once. "Caches" is the new run, and "faults" the
earlier one.

| Product | Form and seeds | Result |
| --- | --- | --- |
| Before the fixes | Caches: short 1, twice; long 91 and 92; with ASan short 4 and long 93. Faults: short 1; long 91 | Passed; longest recovery 15.6 s |
| With the first fix | Faults: long 92. Caches with TSan: short 6 | No violation and no race, but the token leaked |
| With the four fixes | Caches, faults and the three further tests: long 95 and 96 | Passed |
| 2f5d5b8 | Caches: short 1, with TSan short 6, long 97. Faults: long 92 | All failed: a node aborted on SIGTERM. 1105301 fixed that regression. |
| 6bec8e4 | Caches: short 1; with TSan short 6 | Passed |
| 6bec8e4 | Caches: long 97 | Passed |
| 6bec8e4 | Faults: long 92 | **Missed the recovery limit**, so its history was not checked |

**That last failure was [fixed later](write-isolation.md#a-table-without-credit).** It followed the flood of 70 MiB of writes while uploads of packs stall, when the primary was a node with
1 MiB of memory. No process ended. Warming timed out on every node, the primary could not fetch the row of a condition, and its
checkpoints were over 10 s behind for a while. The same fault had taken up to 15.6 s in earlier runs. The Python proxies
now also carry the peers' reads and fills, and may have been saturated, but that was not measured. The run was not repeated.

### The missed recovery limit, examined

**The miss was not reproduced, and nothing in the product or the test was changed.** The fault ran alone under the audit's
clients, on a primary with 1 MiB of memory. Both versions ran at the same time, on 32 cores with a load average of 40 to 55.

| Setup | Recovery now, in s | Recovery of 0a95955, in s |
| --- | --- | --- |
| Four floods, 1 s apart | 1.0, 5.9, 2.1, 4.2 | 7.3, 5.2, 1.3, 2.3 |
| Eight floods, 6 s apart | 1.7 to 9.5, median 6.9 | 0.7 to 4.7, median 4.1 |
| The same without proxies | 0.2 to 2.9 | 0.1 to 3.4 |
| The same with proxies that have half a core | 0.8 to 5.3 | 0.5 to 4.9 |
| Seven floods, each just after a switchover | 0.8 to 3.3, and once **17.1** | 0.6 to 6.6 |
| The whole schedule of seed 92, with logging and without the checker | 1.1, 4.5, 9.1, 5.0 | Not run |

- **The test waits for a merge.** Its probe writes to the flooded table, so it gets `writes to this table arrive faster than
  they can be merged` until the backlog is below the table's limit. That takes one merge step per checkpoint, so the
  recovery is a multiple of a checkpoint's duration. In the failed run the benchmark's writes to other tables committed
  with few exceptions, and by the log one checkpoint took about 15 s. The probe's replies were not logged then.
- **The proxies cause most of the ordinary delay.** Their process uses 0.9 of a core with both versions. Without them,
  no warming timed out and no checkpoint took over 1.4 s. Less CPU time alone did not make it worse, so that guess was wrong.
- **The slow case is not limited by bandwidth.** In the recovery of 17.1 s, checkpoints took 2 to 4 s while the primary moved
  3 to 30 MB/s to and from the store. No peer request failed.
- **One suspect remains, unproven.** Slow downloads through the proxies cut the primary's limit on background requests from 64
  per thread to as few as 2, and it needs about 8 s to return. A checkpoint's fetches then queue with those of merges
  and fills. 0a95955 has the same rule. Seven floods took 0.6 to 6.8 s with it and 1.0 to 6.4 s without it, but
  neither series had a slow case.

The reads through peers, the fill grants, the miss throttle and f9a2f7e were not disabled one by one. 0a95955 never took over
7.3 s here, so a regression in the tail is not excluded. The next step is to log that
limit during floods after a switchover until a slow case recurs.

## Fifth audit

It covers what followed version 0.2.0: the router, planned switchovers, increments, counts, sliced transactions, compressed cache entries
and connections that move between threads.

### Promises

Counts are from the four long runs of `RouterAudit` on d4d53bb and b709afc. Three quarters of their connections go to a router.

| Promise | Check | Count |
| --- | --- | --- |
| A read is the exact state at its position through a router too, also `ROW.COUNT` and `KEYSONLY` | `read_result` | 2,973,920 |
| Positions and checkpoint ids never decrease on a connection, although its reads are spread, hedged and repeated | `session_order`, `checkpoint_order` | 3,145,932; 3,484,832 |
| A client that reconnects to any router or node needs no token | `first_read` | 13,967 |
| `AFTER`, `MAXSTALE`, `LATEST` | `after`, `maxstale`, `latest` | 317,960; 241,086; 83,404 |
| A write takes effect once if acknowledged, at most once if indeterminate, never if refused, and never after a later one of its connection. Increments return exact values, also in a sliced transaction. | `committed_write`, `rejected_write` | 131,778; 35,700; with 1,616 `INDETERMINATE` |
| A snapshot keeps its position, and expires early only through a router during a fault | `snapshot_position`, `snapshot_expiry` | 129,919; 29,950 |
| Pooled connections give no user another's rights, also across `AUTH` within a pipeline | `rights` | 24,383 |
| A planned switchover leaves no write indeterminate, and a router's clients see only a delay | `switchover` | 17,035 writes |
| A router never replies `READONLY`; every write gets a reply | `error_code`, `write_timeout` (7 s) | 176,891 writes |
| Nodes and routers recover within 30 s; acknowledged writes survive the loss of all nodes and disks; a router drains with status 0 | Assertions | Longest 9.7 s |
| Compressed entries and moved connections change no answer | The cache run, seed 121 | 489,102 reads; 42,465 compressed hits and 1,085 moves in one process |

Left to other tests: latency, the router's bound of 4 s for a write, that no routed read fails while one follower does, the router's trust
of copies, password changes and memory limit, tenants' shares and limits, `SLOWLOG`, `CLIENT LIST`, hung disks, several zones, and
increments that overflow or meet a row that is no integer.

### Method

The earlier replay assumed that an indeterminate write precedes every write that is sent after its reply. A router replies while the
write may still be in the network. So such a write is bounded only by the next commit on its connection, and by the end of the fault.

A pipeline has at most three independent writes, because the search is exponential in those that are indeterminate. Chains of `ROW.CAS`
make it deeper at linear cost. Each router reaches each node through its own proxy. The requests of the first run are unchanged, so its seeds keep
their meaning.

Each planted bug failed the short form with seed 1:

| Planted bug | Violations |
| --- | --- |
| The router delivers a reply that goes backward | 748 `session_order` |
| It omits `BARRIER` | 37 `first_read` |
| It repeats a write after a lost connection | 336 `read_result`, 7 `committed_write` |
| It keeps the first user's pool after `AUTH` | 196 `rights` |
| A primary accepts writes during a switchover | 3 `switchover` |

### The defect: a delayed write in a later term

The review found it, and a test with one blocked link reproduced it at once. A router is cut off from primary A, and answers a write with
`INDETERMINATE`. B takes over, and the connection's next write commits. A is promoted again, the link heals, and A commits the first write
over the second. The router had assumed that a new term fences the writes of earlier ones. That holds for a primary's log, but not for a
request that no primary has received yet.

| Option | Result |
| --- | --- |
| Reset the connection instead of closing it | Not built. It drops what the router's kernel holds, but not what a proxy or the node's socket does. |
| A node refuses writes on connections that are older than its term | Not built. It would fail the writes of direct clients with idle connections. |
| The router binds its connection to a term with `CLIENT TERM` | Chosen (1053650). It adds one pipelined command per connection and term, and no round trip. |

The first long runs missed it, because no fault promoted the same node again within one partition. That fault now exists, and five
repetitions of it fail on d59d12c.

The review also covered the rest of the router's sessions, its connection pool, directory and probes, the handover of connections between
threads, `CLIENT LIST`, `CLIENT KILL` and `SLOWLOG`. It found no other wrong answer, dangling reference, hang or leak between users.

### Failures of the audit itself

| Failure | Cause | Change |
| --- | --- | --- |
| A forbidden write got `INDETERMINATE` | The router knows no rights, so it can fail a request before a node checks it | Allowed through a router; the replay still detects any effect |
| A short run had no indeterminate write of a router | Its only kill of the primary came 0.3 s after the clients' start | Required only in the long form |
| Long 114: three routed writes got `UNAVAILABLE` in a planned switchover | The takeover took 3.1 s at a load average of about 80; see below | A switchover is not judged if the log stalled for the write timeout. At least one must be judged. |
| Three short runs on two shared cores: one missed the recovery limit, and one had write timeouts in a switchover | Probably the proxies, which competed with five client processes per run | The same, and three client processes. Three seeds then passed, each beside the first run on two cores. |
| Long 115, before the fix: the check was stopped after 8 minutes | Probably the defect: after a violation, no answer eliminates a state | The replay then keeps one state |
| Long 123: 151,462 `read_result` violations | Only an interactive transaction got the send time of its `EXEC`, so the replay sorted it after the later writes of its pipeline. All three were indeterminate and had committed, once and in order. | One send time per pipeline. With those times, the saved history has no violation. |

The first guess for the slow takeover was a stalled `fsync` of the page store. But takeovers of over 1 s recurred while a probe saw no sync
above 0.4 s. Two series of SIGTERM switchovers then ran at load averages of 45 to 100. With the Python proxies, whose process uses most of a core, 45 takeovers
(a few after a kill) had a median of 0.2 s and a maximum of 1.3 s. Without the nodes' proxies, 41 had 0.06 s and 0.25 s. So the proxies are the
likely cause, but 3.1 s did not recur. The manual allows the refusal after 3.5 s, so the check had asserted a latency.

### Runs of the fifth audit

On 32 cores shared with other work, at load averages of 10 to 100. Runs that the table above names are omitted; all others passed.

| Product | Faults | Caches | Routers | The three further tests |
| --- | --- | --- | --- | --- |
| d59d12c | Short 1; long 92, longest recovery 3.2 s | Short 1; long 111 | Short 1 and 2; long 113 | Long 112 |
| b7cf639 with TSan | | Short 6 | Short 4 | |
| b2f1821, with the fix | | With ASan short 5 | Long 114 and 116; with ASan long 118 | |
| 1af34ce to d4d53bb, the same product | Short 1 to 3; long 92, 3.2 s | Short 1; long 121 | Short 1 to 3; long 114, 124 and 125 | Long 122 |
| b709afc | Short 1; long 92, 3.2 s; long 127 | Short 1; long 128 | Short 1; long 123 and 126 | Short 1; long 129 |

## Sixth audit

It covers the history, restores, copies, purges, stored format 3 and Sentinel. It repeats the earlier runs after the changes to the miss path, the
cache's allocator, moving connections, shedding and the router, and adds runs for hot pages and for an upgrade from 0.2.0.

### Promises

Counts are from the long runs 2, 3 and 5 of `BackupAudit`.

| Promise | Check | Count |
| --- | --- | --- |
| An export of a past position or time is the exact state at the position that it reports | `past_export_result` | 553 |
| So is a restore under another prefix. A killed one leaves all tables or none, and a failed one none. | `restore_result` | 189 |
| `restore --replace` makes the prefix exactly what it was, at one new position and at most once, and loses no later write | `committed_restore`, `read_result`, `commit_order` | 164, and 33 killed |
| A copy is the exact state at one position, with every write acknowledged before its start. An interrupted run leaves a whole copy, and a copy of it starts as a primary. | `copy_result`, `latest` | 365 readings of two prefixes |
| A copy serves the source's tokens up to that position, and replies `DIVERGED` to the next | Assertions | 365 |
| `--position` is exact, and `--at` has every write acknowledged before the time and none sent after it | `past_position`, `past_time` | 649; 381 |
| Every state in the window is readable, across failovers, thinning and purges. Only a full store takes one from a running tool. | `window` | 2,063 |
| `fstore history --prefix` lists exactly the writes that change the schema | `listed_change` | 4,366 |
| A purge, finished or killed, deletes nothing that is needed | All of the above, and `read_result` | 36 finished, 51 killed; 875,453 reads |
| Purged keys, values and table names are on no disk that the purge names, and leave the store with the history | `cache_erasure`, `store_erasure` | 36; 18 |
| Without a history they are gone when it ends, also from a cache-only node and a repeated copy | `test_erasure.py` | 20 purges |
| A merchant's user can neither restore nor export | `rights` | 82 |
| After each fault, every node names the primary as a Sentinel | Assertion | 156 faults |
| Once all tables are dropped and the window has passed, no pack remains | Assertion | Every run |
| Every earlier promise holds during an upgrade from 0.2.0, a step back and `fstore upgrade`; the disk caches are kept | `UpgradeAudit` | 123,687 reads; 5 of 5 disks |
| Hot pages from an intact, old or corrupt disk change no answer | `HotPageAudit` | 256,260 reads; 4,584 loaded pages |

Left to other tests: latency, a store with a real quota (here it refuses PUTs for a time), wrong clocks, windows long enough for the default
distances, overlapping copies, a second store's credentials, the rights of `copy` and `purge`, Sentinel's events, and stock clients. Sanitizer builds do not
use the cache's allocator, and no counter shows that a run has made it move entries. It was reviewed, and has its own tests.

### Method

Whatever a tool provides is recorded as an export at its position, so the existing replay checks it against the clients' record. A copy is read through
a node that starts on it. A restore in place is a write whose content is that of a checked export.

The window is 6 s, and a third of the chosen states are 4.8 to 7.8 s old. Only runs that may be interrupted have a short lease. For the others, "not found"
is a violation, although its message suggests an expired lease.

`test_checker.py` plants ten further violations. The binary before the first fix below fails long 4 with 2,929 violations of `read_result`. It passes
the short form, which makes only three restores in place.

### Findings

| Defect | Found by | Fix |
| --- | --- | --- |
| `restore --replace` listed the tables to drop before its commit. One that was created or renamed in between survived. | Review, and then long 4 | The primary drops them in the commit (b3fd3ee) |
| `fstore history --keep 1M`, meant as a month, set one minute and deleted the older history at once | Trying inputs | It is refused (1198848) |
| A copy to `hot-sets` below the source's prefix succeeded, and the next purge deleted it | Trying inputs | Only the database's own keys are deleted (b254dbb) |
| After a restart with smaller caches or `--cache-only`, the file of hot pages stayed. A purge reported the node as erased, with the rows still in it. | Review | A node deletes the file if it does not use it (a087c73) |
| `purge --prefix` with a mistyped prefix reported success without a remark, and an invalid `--node` was reported only after the rewrite | Trying inputs | Both are reported (b254dbb) |
| One stalled PUT of the store check took the whole `--timeout` of `fstore upgrade` | Caches, long 141 | A request gets a fifth of it (cfa6ede) |

**One limit remains, and is in the manual.** A write carries no token. A session whose first request to a copy is a write gets a token of the copy, and is
never told that its earlier writes are missing.

The review also covered the history's policy and held packs, the collector, the copy's claim and deletions, forced merges, continued reads, results that
are kept at a later position, and the router's pool. It found no other way to lose data or to give a wrong answer.

### Failures of the audit itself

| Failure | Cause | Change |
| --- | --- | --- |
| Long 2 and 3: a purge took over 90 s | It waited for the leases of exports. Each new primary starts a lease's duration again, so abandoned leases of 20 s outlasted the faults; up to 11 were open. | Its timeout starts when the faults end. Both seeds then passed. |
| The first upgrade run had 1,962 `error_code` violations | 0.2.0 lacks `ROW.COUNT` and `KEYSONLY` | Those two errors are allowed until the last node is upgraded |
| The first erasure runs found table names in packs | The filler rows and the markers came from generators with the same seed | Another seed for the filler |

**Still open: the cache run requires the first `fstore upgrade` to succeed.** After cfa6ede, long 141 failed at that step again. A follower took over while PUTs
were stalling, and the tool refused as designed, with "run it again". A third run passed, but had no failover there, so it shows nothing about this case. The test
should repeat the command after that message. That change has had no independent review, and is not made.

### Review of the hostile mix in `test_client_memory.py`

It is as strict. The mix grew from 96 to 102 requests, as the test's own check of all commands requires. No earlier request, bound, duration or seed changed.
In a replay of each thread's first 12 connections, every request is still sent whole, with seed 1 and with 39 others. Requests of 1 MiB or more that
do not follow a subscription fall from 357 to 338 with seed 1, and by 7% over all seeds. The bytes fall by 1.5% and 3%.

### Runs of the sixth audit

On 32 cores shared with other work. All are long, and passed. Runs that the sections above name as failed are omitted.

| Product | Runs and seeds |
| --- | --- |
| b9b1524 | Caches 130; erasure 1 and 2 |
| 970c2a8 | Upgrade 1 |
| 6079e0c | Backups 2 and 3; routers 131 |
| 907d1ac | Backups 5; faults and shed reads 132 |
| f9e0bea | Hot pages 2 |
| 142eb1a with ASan | Caches 134; backups 136 |
| fe1c5de | Faults 140; routers 142; backups 143; upgrade and erasure 144; hot pages and the three further tests 145 |
| cfa6ede | Faults 150; caches 151; routers 152; backups 153; upgrade and erasure 154; hot pages and the three further tests 155 |
| 582a233, the last change of the product | Faults 160; caches 161 and 141; routers 162; backups 163; upgrade 164; hot pages 165 |

Seeds 160 to 165 checked 2,624,879 reads, 152 exports of past states, 81 restores and 117 readings of copies. Their longest recovery took 7.8 s.
