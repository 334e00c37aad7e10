# The change feed

## The problem

Nothing could follow the changes of a database. A shop that was built on fstore polled an outbox table with a counter, and missed 115 of 1,336 events.
The log has every change in order, and the history keeps it for a day. But records name tables by id, an old position is in one of seven million
objects, and readers must not notice a consumer that catches up or a thousand that wait.

Others' mistakes set the rules. etcd lost a delete at the revision of a compaction, so a cursor that cannot be continued is an error. Its rare progress
markers force quiet consumers to start again, so every reply advances the cursor. Repeating Redis's `XREAD` with `$` skips entries, so there is no cursor for "now".

## Where the work runs

| Option | Why not, or why |
| --- | --- |
| On the reader threads | Decoding costs about 1 µs a row, and every reader would need locks on the shared chunks. |
| On the warm thread | It also frees retired memory and serves peers' fills. Indexing the names of a million tables would stall those. |
| **A thread of its own** | No lock in the feed, a lower priority, and time slices. It costs two wakeups for each request. |

The reader thread still encodes the reply, in turns of 64 KiB. The feed passes pointers into shared chunks, so the session knows the size of a reply and
reserves its memory before any byte is copied. Encoding on the feed's thread would take about 40% off the reader's part, but needs a second round trip for the reservation.

## Table names

An old cursor needs the names as of its position.

| Option | Result |
| --- | --- |
| Names in every record | A larger log for all users, and no help for the existing history. |
| The catalogs of the kept checkpoints before and after the cursor, and a binary search over the segments | Wrong if a table is renamed and renamed back, or exists only in between. It is exact only if no schema change lies between them, which is rare on a platform. |
| The catalog before the cursor, and the log from there | Exact, and the same as a restore. But kept checkpoints are up to an hour apart: 20 GB at 10,000 writes a second. Even the newest is five minutes old, which every consumer would pay after a change of node. |
| Keeping the persistent name map of each adopted checkpoint | Under schema changes the copies share little, so nodes without consumers would hold memory without a bound. |
| **The points of adopted checkpoints, and an undo list of name changes** | 40 bytes for each point, and 16,384 changes at most. A stream starts about a second before a recent cursor, without a catalog. |

The third option remains for positions before the node's start. A stream leaves a resume point every 128 segments, so that search is made once.

## The tail

The engine's memtables retain the segments since the last checkpoint, but that is only a second. An always-on ring would cost every node memory. So the tail starts with
the first request and ends a minute after the last. A segment that it misses, because the node has restarted from a checkpoint or the thread has fallen behind, restarts it,
and older cursors then read the store. The hook is outside the engine's lock, so the tail can trail the snapshot by a moment. A request therefore notes the applied position first,
and does not report the end before the tail has it.

With log nodes, a node that starts its tail can lack batches that the store does not have yet. The stream polls until they arrive, about 250 ms later. While the store is down, that consumer waits.

## Waiting consumers

Waiters are indexed by prefix, and a chunk looks up each changed table once for each distinct prefix length. 1,000 idle consumers beside 10,000 writes a second
cost the feed's thread 0.03 cores, including the decoding of the tail, and no measurable time on the readers. 1,000 consumers of active merchants got 2,400 replies a second for 0.13 cores there and 0.15 on the readers, about as much as that many reads at a low rate.

A long `WAIT` is a series of requests of about a second. That avoids a protocol for cancellation, and is where a change of rights or a closed connection is noticed. The first version
used exactly one second, so consumers that had connected together woke in one burst for ever. The step now depends on the client's id.

## Catching up

All figures are from four CPUs of a busy machine, with the profile `s3` and rows of about 600 bytes. They are counts and CPU times, not latencies.

| Version | Rows a second |
| --- | --- |
| 256 segments ahead; all processes and 10,000 writes a second on the four CPUs | 90,000 |
| 512 segments ahead, likewise | 96,000 |
| 512 ahead, with twice the buffer and without the benchmark's division of the CPUs | 180,000 to 210,000 |
| The same without writes | 380,000 |
| As in the third row, with the pacing below | 150,000 |

The guess that the read-ahead was the limit was wrong for the first two rows: the store, the primary, the generator and the consumer shared two CPUs.
A row costs about 1.2 µs in the store client, 1.2 µs in the feed's thread and 1 µs on the reader. Unpaced, one consumer therefore takes more than a CPU, and the store
client's threads have a normal priority. So streams are paced to 64 MiB a second plus four times the applied log: about 16 times a write rate of 10,000 rows a second, and never less than four times.

## Purges

The history keeps purged rows for a window. Until now only users with the right `export` could read them, and the feed would have given them to every user who may read the table.

| Option | Result |
| --- | --- |
| Omit the purged puts | The log does not say which values were deleted later, and an omission is a silent skip. |
| `EXPIRED` for every cursor before a purge | One merchant's erasure would end every consumer that lags. |
| **`EXPIRED` only if the reply would have an earlier change of a covered table** | The object `purges` gained the prefix. A node reads it at most twice a second, and only for changes that a checkpoint covers. |

## Renames across a prefix

A table that is renamed into a consumer's tables has rows that it has never seen, which is what `import` means. One that is renamed away is a `drop`. Neither reveals a name that the user may not read.

## The readers' latency

Commit 1486f993 ran on an idle machine with 32 cores of an AMD EPYC, with the command in [the manual](performance-0.3.0.md#the-change-feed) and `--rounds 1 --directory /var/tmp --store-directory /dev/shm`.
Each cell has the three runs. The follower's steal time was at most 0.07%. No request failed, and no read had a wrong answer. The benchmark counts the feed's rows, but does not check them.

| Phase, in order | Median, ms | p99, ms | Worst second's p99, ms | Device reads per read | Rows a second | Replies a second |
| --- | --- | --- | --- | --- | --- | --- |
| `shop` | 0.062, 0.062, 0.067 | 0.399, 0.430, 0.408 | 0.420, 0.465, 0.428 | 0.29 | | |
| `catch-up` | 0.079, 0.078, 0.078 | 0.516, 0.522, 0.498 | 0.561, 0.541, 0.549 | 0.24 | 120,400, 119,700, 120,500 | 362, 363, 358 |
| `waiting` | 0.063, 0.064, 0.059 | 0.393, 0.389, 0.371 | 0.406, 0.416, 0.414 | 0.23 | 0 | 0 |
| `following` | 0.063, 0.065, 0.060 | 0.408, 0.424, 0.391 | 0.428, 0.453, 0.444 | 0.22 | 5,316, 5,447, 5,625 | 2,574, 2,607, 2,549 |

**The catch-up misses the target of 20% in every run,** with 29, 21 and 22%. The device reads show that the memory cache was still warming during `shop`, which favors the later phases. Relative to `waiting`, the catch-up
adds 31 to 34%. A slower pacing was not tried; the rate has a fifth to spare.

## Purges name tables by id

The record of a purge first had its prefix. A table that was renamed into the prefix, purged and renamed back matched neither by its old name nor by its present one, so the feed
returned its purged rows. The record now has the ids of the selected tables, about 3 bytes each. A purge of all tables has only a flag.

## After an accepted loss

A follower that has applied lost writes can reload the new primary's checkpoint, but the feed kept two things of the lost log. The recorded changes of table names reused their schema epochs, so
a read of the history skipped changes. The tail still had the lost records, and returned them between the surviving ones. Both now check that their last position is still in the node's log:
it is neither after the applied position nor inside a gap. A request checks its own cursor in the same way after each wait.
