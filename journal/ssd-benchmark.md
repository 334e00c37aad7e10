# The SSD benchmark

## Problem

Every earlier figure had the data in memory, or in the kernel's page cache. The main job reads from a device, so it
needs a limit measured on that device, a peer, compressible rows, and evidence that the device served the reads.
`docs/benchmarking.md` describes the result, `bench/ssd.py`.

The numbers below are from runs of 4 to 5 s on a 32-core virtual machine whose CPUs and device were shared with builds
and tests (load average 14 to 39). They chose between options; they are not results.

## JSON rows

The rows come from patterns with small vocabularies, and have exactly the drawn size, so both formats give the same
row counts and request sizes. The goal was a ratio of about 2.5 for LZ4 on 8 KiB of rows with their keys.

| Rows | Orders, products, customers |
| --- | --- |
| An id of 16 hexadecimal digits per row | 2.92, 2.89, 2.85: too favorable |
| 24 digits, and a 10-digit id in each array element | 2.60, 2.56, 2.54: chosen |

A row takes 0.5 to 1.2 µs to generate. The checks are unchanged, since they hash the bytes. The stamp of an imported row
is binary, so it follows the document instead of being a field of it.

## The null server

It is the existing null server with a queue of held replies per connection. Each thread submits its reads with one
`io_submit` per `epoll` wakeup, and takes completions from the kernel's ring in user space, into buffers in a huge page.
It uses the system calls directly, because libaio has no function that reaps without one.

| One core, 70% of gets read 8 KiB, three alternating runs | Gets per CPU second |
| --- | --- |
| A prototype with `io_getevents`, small pages and no request parser | 58,100, 51,200, 57,000 |
| This server | 63,600, 60,400, 67,500 |

The ring and the huge page were not measured separately. A scan counts as two lookups and a multi-get as ten, which makes
1.09 reads per request of the shop mix. The share of 70% is fixed, not derived from fstore's hit rate, so that a better
memory cache counts as a gain; `device_kib_per_read` shows how far the two differ.

## Keeping the kernel's cache out

| Option | Outcome |
| --- | --- |
| Direct reads in Kvrocks | Wrong guess: version 2.14 has no setting for RocksDB's `use_direct_reads`. |
| A memory cgroup | Not built: it needs privileges, and its limit also counts the server's own memory. |
| Filling the memory with a tmpfs file | Not built: it affects every process of the machine. |
| `POSIX_FADV_DONTNEED` every 0.1 s | Chosen. `mincore` found up to 3.7% of the files resident under load, and the follower of 0.1.0 read 7.7 to 8.7 KiB from the device per page that it counted. |

This still favors the buffered systems: a page read twice within 0.1 s is free, and another process pays for freeing it.
It also costs them something, since each pass starts the writeback of dirty pages.

## Kvrocks

1.5 GiB of JSON rows, 128 MiB of block cache, 4 CPUs. The first runs sent a schema change as `MULTI` ... `EXEC`, as for
Valkey. At 40,000 gets/s with writes, the p99 was then 2.7 s and over 5 s, against 18 ms without schema changes. The
likely cause is that `EXEC` waits for all workers to finish their reads. `--peer kvrocks` sends the commands without a
transaction, which is less than fstore guarantees.

| Workers | p99 at 40,000 gets/s with writes, ms | Saturated gets per CPU second |
| --- | --- | --- |
| 16 | 111, 86 | 16,400, 16,400 |
| 32, chosen | 111, 116 | 19,900, 17,000 |
| 64 | 32, 38 | 16,000, 12,600 |
| 16, with the LRU cache instead of the HyperClock cache | 40, 189 | 18,200, 15,500 |

A read blocks its worker, so 4 and 8 workers reached only 9,600 and 16,900 gets/s, while the device was busy with other
work and 16 reached 25,100. The choice favors throughput per core; for latency, `--kvrocks-option workers=64` may be better.

| Block size, 32 workers | Saturated gets per CPU second |
| --- | --- |
| 4 KiB, chosen | 18,000, 18,200 |
| 8 KiB | 15,400, 14,100 |
| 16 KiB, the default | 15,400, 16,000 |

## One system at a time

The comparison of cached reads keeps all systems running, and idle. Here merges, garbage collection and compactions
would load the device during another system's turn, so each round starts and stops the servers. The files stay.

## Intervals and restarts

Percentiles of seconds cannot be combined into those of a minute, so the generator keeps a histogram per
`--report-interval`. The restart scenario starts the follower on a boundary of the generator's seconds, which makes each
reported second one that counts from the start.
