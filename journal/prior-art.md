# Prior art

The problem: a replica on shared storage has to move to a new checkpoint every second, with 16,000 tables and 20
schema changes a second, and its readers must not notice. Several systems have a version of it. This entry records
how they solve it, where they were reported to fail, and what fstore took or refused.

Nothing here was measured. Source files were read at the commits given. Issues, pull requests and the LMDB and
OpenRaft pages were read in excerpt. Aurora, Socrates and PolarDB are related work too, but their papers were not
opened for this entry, so it makes no claim about them.

## Adopting a checkpoint

**WiredTiger** is the closest system. A follower keeps replayed writes in an in-memory ingest table above a stable
table from the checkpoint. To pick up a checkpoint it takes the checkpoint lock, fetches the checkpoint record, and
then, under the schema lock, merges the shared metadata into its local metadata with four pairs of cursors. The merge
updates in place, so it needs an undo mechanism, and a failure just after it is fatal. Opening a handle per table
dominated startup until handles were opened lazily ([source][wt-source], [cursor merge][wt-merge]). The lock's scope
was narrowed on purpose to keep the record fetch outside it ([discussion][wt-lock]), but the comparison stays inside,
and it visits every table. The merge also has to ask whether the follower already dropped a table, or it would
recreate it.

**A RocksDB follower** reads a log of metadata edits, so its work follows what changed, and only the changed column
families get a new `SuperVersion`. It reads that log while it holds the database mutex, and frees the old state after
releasing it ([source][rocksdb-source]). Each column family is installed separately, so a read across several needs
extra care to see one state ([fix][rocksdb-iterators]).

| Taken | Refused |
| --- | --- |
| An in-memory overlay above an immutable checkpoint (WiredTiger). | Comparing all metadata. A manifest lists the entries that changed, as RocksDB's edits do. |
| Table ids that are never reused, which tell a recreated table from its predecessor (WiredTiger). | Any I/O or per-table work under the lock. The new state is built beside the old one. |
| Replacing only what changed, and freeing the old state outside the lock (RocksDB). | Updating in place. One pointer swap cannot fail halfway, and it covers all tables. |

The drop check in WiredTiger shaped the split of ownership: in fstore only the log decides which names exist, and a
checkpoint only supplies pages for table ids. A checkpoint then has no way to bring a dropped table back.

## Retiring the overlay

A RocksDB secondary could keep a replayed value in its memtable after the primary had flushed a newer one that the
secondary never replayed. Point reads returned the old value indefinitely while the sequence number kept advancing
([report][rocksdb-stale]). Two rules follow from it:

- A follower adopts a checkpoint only once it has applied the log up to that checkpoint's position, and the overlay is
  cut at the same position. A follower that cannot do so discards its overlay and starts again from the checkpoint.
- A test that watches only positions would have passed. `fstore bench` compares every value with a model.

## Old versions and slow readers

| System | A reader that needs an old version |
| --- | --- |
| PostgreSQL standby | Blocks replay for up to 30 s and is then cancelled, or holds back vacuum on the primary ([Neon RFC][neon]). |
| Neon replica | Sends its position to the storage layer, which delays collection. With a short retention and no feedback it can become unable to continue ([Neon RFC][neon]). |
| LMDB | Takes no lock, but keeps freed pages from being reused, so the file grows ([reader table][lmdb]). |
| RocksDB follower | Links the leader's files, which requires a common file system ([source][rocksdb-source]). |

Each lets a reader cost the writer something. fstore takes LMDB's copy-on-write trees and lock-free readers, but no
feedback: snapshots have a time limit, garbage is kept for longer than that, and object names are never reused. A
follower that was paused for longer gets "not found", never other data, and restarts from the newest checkpoint. The
price is that a snapshot cannot be held indefinitely.

Neon's replicas keep their cache warm by applying log records to the pages that they hold. That changes pages in
place, which rules out a cache keyed by immutable address. fstore instead writes recent rows as small runs and leaves
base pages untouched, so that a checkpoint invalidates few cached pages.

## Fencing on an object store

**SlateDB** fences a writer by creating an object in its next log slot, so that its create-if-absent fails. That was
reported to lose acknowledged writes: garbage collection deleted the fence, and the paused writer's PUT then succeeded
in a slot that recovery skips ([report][slatedb-loss]). The mirror image was found next: a new writer's fence can land
in a slot that was already used and collected, and fence nobody ([fix][slatedb-fence]). Keeping objects for longer
only makes either less likely. For its manifests, SlateDB raises a durable boundary before deleting and checks it after
every create, which costs a GET per write ([RFC][slatedb-boundary]).

fstore uses both remedies, each where it is cheap. Seals are never deleted, which costs one small object per term and
keeps the commit path at one PUT. The boundary, here the log floor in `root`, is checked only by whoever draws a
conclusion from a slot: a candidate that sealed it, or a follower that found the end of the log there.

## Staleness

**MongoDB** estimates a secondary's staleness in the driver, from heartbeats. Its specification calls the bound
approximate, requires at least 90 s, and has an idle primary write a no-op every 10 s. Without a primary, secondaries
are compared with each other, so all of them can be arbitrarily stale and still qualify ([specification][mongodb]).
That cannot back a promise of one second.

**Raft's read index** can: the leader confirms that it still leads, names a position, and the reader waits until that
position is applied. The alternative, a lease, saves the round trip but assumes bounded clock drift
([OpenRaft][openraft]). fstore takes the read index with a read of `root` in place of the quorum, and dates the proof
from when the follower sent its probe. One proof then serves every read whose bound reaches back that far, no clocks
are compared, and an idle database needs no writes.

[wt-source]: https://github.com/wiredtiger/wiredtiger/blob/0153f94aa0b7fd218ee62ebf5806d424f4be82ab/src/conn/conn_layered_checkpoint_pick_up.c
[wt-merge]: https://github.com/wiredtiger/wiredtiger/pull/13970
[wt-lock]: https://github.com/wiredtiger/wiredtiger/pull/13120
[rocksdb-source]: https://github.com/facebook/rocksdb/blob/288eeeae2a0b549b56a72bf4a6bb8692e7950a37/db/db_impl/db_impl_follower.cc
[rocksdb-iterators]: https://github.com/facebook/rocksdb/pull/15211
[rocksdb-stale]: https://github.com/facebook/rocksdb/issues/15051
[neon]: https://github.com/neondatabase/neon/blob/3d8c3756314c76195a404d8020a05cd58485728a/docs/rfcs/036-physical-replication.md
[lmdb]: https://manpages.ubuntu.com/manpages/jammy/en/man3/mdb_readers.3.html
[slatedb-loss]: https://github.com/slatedb/slatedb/issues/1622
[slatedb-fence]: https://github.com/slatedb/slatedb/pull/1682
[slatedb-boundary]: https://github.com/slatedb/slatedb/blob/2e37f6e87b7ae55b98d76799ea8411888e6ef03a/rfcs/0026-garbage-collector-boundary.md
[mongodb]: https://github.com/mongodb/specifications/blob/1af86fa9ca105c886fbb85172749a821a018232e/source/max-staleness/max-staleness.md
[openraft]: https://docs.rs/crate/openraft/0.10.0/source/src/docs/protocol/read.md
