# One request path

## The problem

A get was parsed by the batch of its poll, by its session, by the prefetcher and again on the slow path, and the batch
recognized it by the address of its bytes. A miss descended its trees in the batch, in `try_read`, in the attempt, and
once more after each fetch. Each attempt pinned its snapshot through a shared reference count and the reclaimer's mutex.
`Session` also authenticated, built transactions and counted memory. Most reads will miss once they come from an SSD.

## The design

| Class | Job |
| --- | --- |
| `RequestQueue` | Parses each request once into a `Request`, and owns those that are deferred |
| `RequestBatch` | Looks up the gets of one or several sessions together |
| `Session` | Decides when requests run: turns, backpressure, overload, parsing ahead |
| `CommandExecutor`, `SessionReader`, `SessionWriter` | Authorize and execute a request, and write its reply |
| `ReadSession`, `PendingRead` in `engine/reads` | Options, waits, pages and memory of reads, without RESP |

A request that has to wait is copied and its views are moved to the copy. Sharing the receive buffer instead would hold
128 KiB for a request of 50 bytes. A request that arrives in fragments is still scanned twice, and one above 128 KiB or
4,096 arguments once more, after its memory is reserved.

The batch lookup reports the missing pages of each row, so a get that misses descends once before its fetch and once
after. A read behind it runs at once, and keeps its encoded result.

- Serving that result at its own, older position would be allowed, but would change what clients see. It is used only
  if the position and the checkpoint are unchanged; otherwise the read runs again on its pinned pages.
- The first version compared snapshots by address, and so had to pin one for as long as the first read waited, up to an
  hour. Comparing positions needs no pin, and also survives the snapshots that only renew freshness.

The reads of one thread share one snapshot pin for 20 ms, and prefetches share a budget per thread.

## Measurements

Instructions of the reader thread per read, in user space, counted by callgrind (the machine has no hardware counters).
A follower with `--threads 1 --busy-poll 0` served `redis-benchmark` with `AFTER 0` on one table of 500-byte values.
The cached runs have 20,000 rows. The missing runs have 400,000 rows and `--memory-cache 16MiB`, and read from the store;
they include the change of `PageFetcher` to page sources, which was not measured by itself.

| Reads | Cached, 0a95955 | Cached, now | Missing, 0a95955 | Missing, now |
| --- | --- | --- | --- | --- |
| Get, 1 connection | 6,482 | 6,073 | 26,712 | 23,385 |
| Get, 50 connections | 5,465 | 5,060 | 26,506 | 22,910 |
| Get, 8 connections, pipeline 16 | 4,350 | 3,911 | 30,107 | 22,241 |
| Scan of 20 rows | 19,168 | 19,330 | 62,128 | 53,861 |
| `ROW.MGET` of 10 | 27,222 | 27,541 | 116,305 | 105,010 |

Cached scans and multi-gets pay 1% for checking each element against the reserved size.

The reader's CPU time per cached get, in three alternating runs on a loaded machine:

| | 0a95955 | Now |
| --- | --- | --- |
| 50 connections, µs | 12.3, 11.2, 12.6 | 10.6, 11.1, 10.7 |
| Pipeline 16, µs | 1.25, 1.19, 1.24 | 0.99, 1.01, 1.25 |

Those runs included an attempt that failed and was reverted: writing the line end with two `push_back` calls instead of
`append` cost 25 more instructions per string.

A miss still makes about 14 allocations in the session and the read service, half of them coroutine frames.

The shop workload from memory (`fstore bench` of 0a95955, 100 MiB, 20,000 reads/s on one reader thread, 8 s, alternating)
had a p50 of 78, 74 and 72 µs on 0a95955, and of 74, 75 and 70 µs now. Its p99 was 4.1, 2.5 and 1.3 ms against 3.2, 1.4
and 2.2 ms, which is the noise of the loaded machine and decides nothing.

`test_closed_loop_clients_saturate_the_node_without_refusals[send_sliding_window]` failed once after this change. With
twelve copies on six CPUs it fails in 3 of 24 runs on 0a95955 and in 4 of 24 now, each time with "the node is
overloaded". Probably a client that is starved and then refills its window looks like an open loop to `OverloadDetector`.
That is not fixed.
