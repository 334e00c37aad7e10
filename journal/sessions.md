# Client sessions

## Problem

A cached get must cost little more than its `recv` and `send`. Yet any read can block: on a page, on `AFTER`, on a proof
of freshness. Pipelined misses should overlap, replies keep their order, positions never decrease, and `MAXSTALE` must
hold when the reply is produced, not when the read started.

Only the chosen design was built. The alternatives below were rejected by reasoning and have no numbers.

## Ordering

| Option | Verdict |
| --- | --- |
| A coroutine per request, with replies sorted afterwards | An allocation per get. A later read can finish on an older snapshot than an earlier one that waited, so every reply needs a second check and often a second execution. |
| A queue of parsed requests; only its head executes | Correct by construction, but every request behind a blocked one or a yield is copied, at over 200 bytes of overhead each. |
| **Only the head executes, and the rest stay unparsed in the input buffer** | Chosen. One copy, of the blocked read. A prefetcher parses up to 32 KiB ahead and executes those reads without a reply, so that their fetches overlap on all tree levels. |

The price is that a read behind a blocked one is parsed and executed twice, and that the prefetched pages are not pinned:
with a cache smaller than the window, the head fetches them again. In virtual time with a store round trip of 100 ms,
50 pipelined gets on a cold table of 2,000 rows finish within 900 ms (`SessionRead.PipelinedMissesOverlap`).

The fast path writes into the output and truncates it if the read turns out to need a fetch or a second slice. The slow
path starts over, which wastes at most one slice and keeps resumable state out of the fast path.

## Problems found while designing

- **One arrival time per connection is not enough.** Using the time of the last `recv` for every buffered request is
  safe, but under a steady stream of `LATEST` reads each proof would serve one read, because the next has a newer time
  again. The input buffer keeps a time per received range.
- **Timeouts multiply in a pipeline.** With `WAIT` counted from reaching the head, 100 unsatisfiable reads take 100 s.
  Counted from arrival, a `LATEST` read behind a slow write is refused without ever asking for a proof. Now only the time
  behind a wait that failed for the same cause is charged.
- **Ordinary back-pressure deadlocks stock clients.** Libraries such as redis-py send a whole pipeline before reading. If
  the server stops receiving when its output is full, both sides block in `send`. The session stops executing at 256 KiB
  of output, but receives up to 64 MiB.
- **A node-wide byte counter is a shared cache line.** Sessions account in units of 32 KiB, so ordinary requests never
  write it. The control loop polls it, so reader loops have no periodic timer.
- **Row counts do not bound pinned memory.** The first version probed 128 keys of a multi-get, or prefetched 128 reads,
  whatever their size; with 16 MiB values that pins 2 GiB. Both now stop at a number of missing bytes.
- **`QUEUED` must not serialize transactions.** Replies that are known at once are stored behind the newest pending
  write, so pipelined `MULTI ... EXEC` blocks are in flight together.

## Semantics that were open

- A write inside a snapshot is an `ERR`. Accepting it breaks either read-your-writes or the pin.
- Only a served read clears the first-read barrier. A refused one, even with `AFTER`, changes nothing.
- A read that fails its final check is always executed once more, even with `WAIT 0`: its pages are cached by then, and
  fetch time is not charged to `WAIT`. Further repetitions stop at `WAIT`, so a scan that takes longer than its
  `MAXSTALE` under constant writes is refused instead of looping.

## First measurement

One reader thread on one CPU of a 32-core AMD EPYC that other work overloaded (load average about 150), so the figures
are gets per CPU-second of the server and still vary by a factor of two. `redis-benchmark -c 100`, uniform keys, cached
values of 550 bytes, answers not checked, three alternating runs.

| Case | fstore | Null server |
| --- | --- | --- |
| Unpipelined, 100,000 keys | 48,000, 63,000, 51,000 | 52,000, 90,000, 88,000 |
| Pipeline 16, 100 keys | 769,000, 746,000, 637,000 | 535,000, 877,000, 529,000 |
| Pipeline 16, 100,000 keys | 241,000, 206,000, 198,000 | |

With 100 keys the session's cost is lost in the noise. With 100,000, `perf` puts 31% of the time in the per-tree probe of
`find_table_row` and 10% in page searches, but under 1% in the parser. The likely cause is CPU cache misses, which a batch
could overlap by prefetching; that was not tried.
