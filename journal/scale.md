# Growing one dimension at a time

`bench/measure_scale.py` and `bench/measure_overload.py` run real processes and check every answer. This entry lists what
broke, in the order found. [bounded-merges.md](bounded-merges.md) covers large tables, and
[many-followers.md](many-followers.md) a thousand followers.

## Memory per table

The primary held each table three times: in the snapshot, in the checkpointer's `Catalog`, and in the sequencer's own
names. The third copy was not known. The sequencer and the snapshots start from one persistent map but apply each schema
change separately, so a primary that created its tables shared none of them, while a restarted one shared all.

Resident bytes per table, from 1,000 to 1,000,000 tables with 14-byte names and no runs, were 748 on the primary and 359
on a follower (one run). After the changes below, three runs gave 356 to 364 and 259 to 264. The parts, by allocated bytes for a 23-byte name and two runs:

| Change | Before | After |
| --- | --- | --- |
| A name is one allocation of its own length | 96 | 48 |
| Ascending insertions leave nodes full, a restart inserts in order, and a node fits an allocator class | 134 | 65 |
| The checkpointer shares the snapshot's names and handles | 304 | 36 |
| The sequencer takes the snapshot's names again once per checkpoint | about 180 | 0 |

Considered and not built:

- **Trees inline in the handle** save 30 to 50 bytes and one cache miss, but change every user of `TableDescriptor`.
- **The checkpointer's catalog as encoded bytes** costs 65 bytes and 36 per run, which exceeds 512 in all with three runs.
- **Reading the snapshot instead of a catalog** fails for a table that is dropped after the cut: its pages must be
  released, and the snapshot has erased its handle.
- **Lazily loaded handles** would put a store request in front of a table's first read, to save 300 MiB per million tables.

An idle table keeps its runs, at 56 bytes each. With four runs and a 23-byte name it takes 469 bytes on the primary, and
more once schema changes have split the full nodes.

## The full catalog

It was copied and encoded inside a checkpoint, at least every 128 checkpoints: about 100 MB for a million tables, even if
one table changed. It is now written from an O(1) copy of the maps, beside the following checkpoints, and a later root names
it. The chain of manifests may also grow to one per 1,024 entries, which lowers the fixed cost at a million tables to an
eighth. A second level of cumulative catalogs would remove that cost, but needs a root that names two catalogs, for a gain
of 100 KB per checkpoint.

A bulk constructor for the maps was expected to matter for restarts. It did not: a follower of a million tables restarted
in 1.69 s with single insertions in id order, and in 1.64 s with sorted ones (one run each, on a busy machine).

## Packs

With the 650,000 packs of 4 TB, choosing sparse packs took 90 to 103 ms per checkpoint, nearly all of it sorting
candidates of which at most 64 are used. A partial sort takes 25 ms, on a busier machine. An index by density would make it
O(changes), but 2.5% of a background thread does not pay for a second structure. The collector's set of live packs turned out
to be incremental already.

## One record with a million tables

An import of 1,000,000 tables is one log record. Validating it held the primary's control thread for 4 s, so a promotable
follower took over, the importer retried there, and the two nodes deposed each other 24 times until it gave up. A
transaction within the documented limits does the same.

| Option | Why, or why not |
| --- | --- |
| A lower limit per record | Breaks transactions that are allowed today, and a large import would no longer be atomic |
| Validating and applying in slices | The right end state, but the sequencer and the engine both rely on a record being one step |
| Heartbeats from inside the loops | They would queue behind the segment itself, which needs the event loop to be sent |
| **A heartbeat that announces the silence** | Chosen: 20 µs per operation. A primary that dies in such a step is replaced that much later |

The import now succeeds. It stops other writes for 9 s, or 16 s if it replaces every table, and followers are up to 5 and 8 s
stale meanwhile.

Later, imports were validated in slices after all, on a copy of the names; only names that other writes changed meanwhile
are resolved again. The primary's engine now takes the sequencer's names instead of computing them a second time. On a
quieter machine the longest wait of a write fell from 3.8 and 7.8 s to 1.4 and 1.9 s (`bench/time_import_pause.py`, one run each; the
changes were measured together). What remains is the PUT of the record, and decoding and applying it in one step. Followers
still compute the names: their `LATEST` reads waited 1.7 and 5.3 s, against 2.8 and 4.5 s. They have since stopped removing a name
that the next operation replaces, which was not measured. The first version put the corrected drops at the start of the record, and
the simulation rejected that order in 2 of 3,000 seeds.

## Overload

**Writes.** With the checkpointer behind, every write waited out its 10 s timeout before it was refused. Refusing whenever
the overlay is full would fail bulk loads that flow control handles well, and refusing after a fixed wait would fail a single
large write on a slow machine. The rule therefore needs both a long queue and an old one. It leaves the cycle as it was: the
overlay fills, writes are refused until the checkpoint ends, and it fills again. An overlay limit that follows the measured
checkpoint rate would smooth that, and a per-table account would refuse only the merchant that causes it. Fewer of the
offered writes succeed than before, 13,000 to 18,000 a second against 20,000 to 23,000, partly because the old queue went on
committing after the load had ended.

**Reads beyond the CPU** are not refused. A refusal costs the same two system calls as a get, and a server cannot tell a
client that is too fast from one that streams a long pipeline and relies on flow control. Connections take turns, so the
delay of a client with one request in flight is bounded by the number of connections.

## What the runs do not show

No quiet machine was available for the final figures. A scheduler trace of 40 s found other programs on the readers' reserved
CPUs for up to 28 ms at a time. Single earlier runs, at load averages of 18 to 50, gave a read p99 of 1.5 ms and a write p99 of
217 ms at 50,000 writes/s, 0.48 ms with 10,000 sessions, and 1.7 ms at 1,000 schema changes/s; one primary restart of a million
tables took 3.7 s. Runs of 20 s also never reach the longest manifest chain, which can double what a restart reads.

## Wrong guesses while measuring

- The first runs had a read p99 of 22 to 1,258 ms. The generator's send delay was the same: one generator thread cannot
  send 40,000 reads/s.
- Resident memory less the cached bytes says little about tables while gigabytes of pages are cached: it was 392 MiB for
  16,000 tables. Memory has its own scenario with a small cache.
- The final verification of a million tables took eight minutes, because each scan asked for `LATEST`.
