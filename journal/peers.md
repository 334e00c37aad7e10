# Peer comparison

## Problem

The throughput targets are ratios to Valkey and a null server. With each system's own benchmark tool, a ratio would
compare the tools: their key distributions, threads and pacing. The current figures are in `docs/performance.md`.

## One generator

| Option | Outcome |
| --- | --- |
| `valkey-benchmark` and `pgbench` | Not built: they cannot send the shop's data and popularity, and check no answers. |
| A proxy that translates fstore's protocol | Not built: an extra hop for the peers only. |
| libpq | Not built: it owns its socket and buffers, so PostgreSQL would get another client path. |
| A `Protocol` interface under the existing sessions | Chosen. Only encoding and decoding differ. |

RocksDB has no server, so its program links the generator's `Dataset` and `ValueGenerator` instead.

Peers report no positions, so the history checker cannot judge them. A checksum in the last 4 bytes of each value
catches a wrong row or damaged bytes, but not staleness.

## Is the generator the bottleneck?

Each run records the utilization of the replica's, the readers' and the checker's CPUs from `/proc/stat`, which includes
the time in software interrupts. On 8 CPUs, with one reader thread, fstore's and the null server's 4 cores were 31% to
64% busy, and the rates said nothing about them. With 12 reader threads they are 100% busy.

Wrong guess: the checker, which handles about 3 million gets/s, would limit pipelined runs. `--check-stride` was added
for that and was on in the first full run. But fstore serves about 1.1 million, and a later run on the same machine that
checked every answer was no slower: 1,109,000 to 1,270,000 gets/s on 4 cores and 266,000 to 272,000 on 1. So sampling is
now opt-in. That run had no other system loaded and was about 12% faster than the full one, so the idle systems may not
be free.

## Tuning and failures

- **PostgreSQL, prepared statements.** A schema change invalidates plans by walking each backend's whole list of them,
  and the workload creates or drops 160 tables a second. So only the tables of the 64 most popular merchants are
  prepared. That number and the 2 connections per core were chosen by reasoning, not by a sweep.
- **PostgreSQL, version.** The first trial used an older server that was on `PATH` and rejected `STORAGE PLAIN`. The
  script now always installs its own.
- **PostgreSQL, open loop.** It serves about 24,000 gets/s, so at 40,000 the queue grows: p50 was 190 and 696 ms, and
  some reads failed.
- **RocksDB, write batches.** At first each row was its own write, as for the other systems. One catch-up then took
  39 s for 8 s of writes (two runs), about 0.5 ms per log record, and get p99 was 39 s. With one batch per 10 ms, as
  group commit would produce, the median catch-up takes 0.6 to 0.8 s and get p99 is 2 to 3 s. The second measurement
  was on a busier machine. The batched form is the fair one.
- **RocksDB, creation.** Creating a column family takes time in proportion to the existing ones: `perf` shows 79% in
  `InstallSuperVersionAndScheduleWork`. The load takes 95 s, so all systems load concurrently and stay up between rounds.
- **A lost table.** The first full run reached its time limit in the third round and was killed while deleting its data,
  before it printed. The figures came from the JSON file, which is rewritten after each system. The table is now printed
  first. PostgreSQL therefore has two rounds.

## Open question

On 1 core, `baseline` served 8,000, 16,000 and 22,000 unpipelined gets/s in successive rounds, and the CPUs of its
primary and page store were busier than in any other fstore run (24% to 30%, against about 17%). That suggests a follower
that lost its cache during the load and was still fetching pages, but the miss counts of that run were not kept. Do not read
those figures as the cost of a cached get. The script now scans every table on each follower before it measures.
