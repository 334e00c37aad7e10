# Redis's string commands

## Problem

Nine Redis libraries were tried against 0.4.0, and all failed. Seven need only strings and expiry. Those commands differ from fstore's in four ways: replies have no position,
writes return old state, a false condition does not fail a transaction, and the table depends on the connection.

## Reads

`LATEST` was the first plan, and is not linearizable. It includes every acknowledged write, but a follower can serve a write from the store before the primary has acknowledged it. A later
`LATEST` read on another node may then miss it. String reads therefore also wait at the first-read barrier, which covers everything that any node could have served. Both use the same probe.

`TTL` could have run on the primary, which has the log's clock. It would then fail on followers and cost a commit. It runs as a read instead: the position decides whether the key exists, and only the
number counts down by the node's clock, because log time stands still without writes.

## Writes

Translating `INCR` or `SET NX` into a read and a `ROW.CAS` would cost a commit per attempt, and retries on a hot key. The sequencer has one general update instead: conditions, an action and a report. It
sees uncommitted rows, so pipelined increments share commits. Reads inside `MULTI` are updates without an action. A transaction that changes nothing appends no record, and waits for the term's confirmation like a failed one.

The size of an old value is unknown until validation. The first version only limited a session to 16 such values in flight, which allows 256 MiB per connection that nothing accounts for. The sequencer now reserves
client memory, overlay and log capacity for the bytes that it has found, and validates again.

The first write creates the table during validation. Putting a conditional `TABLE.CREATE` before each write would have made every `SET` a schema change, with its locks and its tenant limit.

## The router

| Option | Result |
| --- | --- |
| Send `SELECT` on each stream, as with `CLIENT TERM` | Every hedge, retry and reuse of a stream has to restore it, and the reply still has no position. |
| Translate into `ROW.*` in the router | The router does not know a user's table, and the logic would exist twice. |
| `STRING.CALL database wait command...`, which replies `[position, table, reply]` | Chosen. It has no state, and the position and the table keep a pool's `ROW.GET` from going backward after a `SET`. |

`SELECT`, `SCAN`, `KEYS` and `DBSIZE` are refused inside `MULTI`. None of the tested libraries sends them there, and the last three would need scans on the sequencer.

## CPU time

`bench/run.py strings --systems fstore --data-mib 32 --follower-cpus 1` on four CPUs of a busy machine, in single runs of 4 to 8 s. The figures are microseconds of the primary and the follower per operation.
At 10,000 operations a second they are mostly wake-ups and polling.

| Load | String command | fstore's command |
| --- | --- | --- |
| 10,000 writes/s | `SET` 82 | `ROW.PUT` 83 |
| 10,000 reads/s | `GET` 81 to 90 | `ROW.GET LATEST` 89 to 97; `ROW.GET` 43 |
| Pipelines of 16, saturated | `GET` 6.0 to 7.5, then 4.2 | `ROW.GET LATEST` 2.4 |

The last row was the worst gap. While the first get waited for its proof, the other 15 were copied and prefetched, although their rows were in memory. They now stay in the input unless the first one
misses a page, and run as one batch after the proof.

The remaining factor of 1.7 looked like a cost of `GET`, but the two phases differ in their tables and in the generator's checks, and the profile of `GET` had many more rounds of proofs.
With one client program and the same 100,000 rows (`redis-benchmark -c 50 -P 16 -r 100000`, three alternating runs) no gap is left:

| Command | Microseconds |
| --- | --- |
| `GET` | 2.8 to 4.1 |
| `ROW.GET LATEST` | 4.3 to 4.4 |
| `ROW.GET` | 1.9 to 2.2 |
| `SET` | 11.2 to 12.3 |
| `ROW.PUT` | 11.9 to 12.0 |
| `INCR` of one key, one run | 7.9 |

Loading Valkey through `WAITAOF` took four minutes for 32 MiB, so the scenario loads without it.

## Beside Valkey and Kvrocks

Commit 1486f993 ran on an idle machine with 32 cores of an AMD EPYC, with the command in [the manual](performance-0.3.0.md#string-commands) and `--rounds 1 --directory /var/tmp --store-directory /dev/shm`.
Each cell has the three rounds, whose steal time was 0.02, 0.02 and 0.01%. No request failed, and no answer was wrong.

| | fstore | Through the router | Valkey | Kvrocks |
| --- | --- | --- | --- | --- |
| `GET` median, ms | 0.676, 0.618, 0.647 | 0.725, 0.791, 0.750 | 4.06, 4.36, 1.69 | 0.121, 0.116, 0.095 |
| `GET` p99, ms | 1.96, 1.70, 1.85 | 2.54, 2.59, 2.59 | 7.24, 8.00, 5.51 | 4.05, 0.909, 0.725 |
| `SET` median, ms | 1.11, 1.10, 1.06 | 1.09, 1.11, 1.02 | 13.0, 12.0, 5.24 | 0.289, 0.264, 0.218 |
| `SET` p99, ms | 5.90, 5.57, 5.41 | 7.05, 5.44, 5.57 | 17.7, 21.4, 13.9 | 6.85, 3.10, 3.03 |
| CPU time per operation at that load, µs | 89, 90, 90 | 85, 85, 84 | 40, 41, 40 | 61, 58, 52 |
| Thousand pipelined `GET`s a second | 1,541, 1,625, 1,635 | 1,461, 1,617, 1,754 | 526, 530, 567 | 417, 432, 453 |
| CPU time per pipelined `GET`, µs | 2.7, 2.5, 2.5 | 2.6, 2.4, 2.2 | 3.8, 3.7, 3.5 | 9.5, 9.2, 8.8 |

The CPU time omits the log nodes, the store and the router. The primary had `busy-poll=0`, the benchmark's default, unlike in the measurements of `bench/run.py commit`.
