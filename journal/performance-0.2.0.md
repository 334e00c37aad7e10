# Performance of versions 0.1.0 and 0.2.0

This was the manual's page at commit 20042d8, where "current" means 0.2.0. Run its commands on that commit.

Unless a section says otherwise:

- All processes share one otherwise idle virtual machine with 32 AMD EPYC vCPUs, and the page store has latency profile `s3`.
  The host is shared, so compare figures within a run.
- The load is the [shop workload](../docs/benchmarking.md#workload): 16,000 tables with 2 GiB of rows, 250 sessions and 40,000 reads/s
  per follower, 10,000 writes/s, 20 schema changes/s and a checkpoint every second.
- Every answer was checked. Latency is measured at the client, from the intended send time. Missed targets are bold.
- [The database on SSD](#the-database-on-ssd) is of the current version, and other figures are of 0.1.0. Those marked † are of an earlier or unrecorded build; the
  [journal](measured-commits.md) has the details.

The commands assume `scripts/build.sh && export PYTHONPATH=.:tests`.

| Section | Topics |
| --- | --- |
| [The database on SSD](#the-database-on-ssd) | The main workload, against Kvrocks and 0.1.0; restarts; long runs; a fleet |
| [Cached reads](#cached-reads) | The shop workload, read overload, each command, users and TLS |
| [Data beyond memory](#data-beyond-memory) | Hit rate, cold memory, small caches, store traffic and cost |
| [One node's limits](#one-nodes-limits) | A million tables, write overload, large tables |
| [Several machines](#several-machines) | 32 followers, failover, 4 TB |
| [Bulk operations](#bulk-operations) | Import, export and inspection |
| [Peers](#peers) | A null server, Valkey, PostgreSQL and RocksDB |
| [Adoption designs](#adoption-designs) | Four alternatives to two-phase adoption |

## The database on SSD

### One follower

```sh
bench/ssd.py compare --data-mib 6144 --seconds 5 --warmup-seconds 3 --fstore new=PATH old=PATH --kvrocks PATH
```

The follower has 4 CPUs, 2 reader threads, no polling, 512 MiB of memory, and 6 GiB of rows on a virtual disk. The systems ran
alternately on the same device and CPUs. Ranges are over three runs. [Benchmarking](../docs/benchmarking.md) has each system's setup.

| At 40,000 reads/s | Rows | fstore | Null server | Version 0.1.0 | Kvrocks 2.14 |
| --- | --- | --- | --- | --- | --- |
| Shop mix p99, ms | JSON | 0.69, **1.08, 1.53** | 0.39 to 0.52 | 549 to 2,517 | |
| | Random | **1.19 to 1.93** | 0.46 to 0.56 | 82 to 1,418 | |
| The same near adoptions | JSON | 0.82, **1.20, 1.85** | | 659 to 2,517 | |
| | Random | **1.27 to 2.82** | | 110 to 1,443 | |
| Gets p99, ms | JSON | 0.41 to 0.82 | 0.26 to 0.37 | 19 to 780 | 5% failed |
| | Random | 0.50 to 0.55 | 0.31 to 0.37 | 36 to 510 | 55 to 445 |
| Shop mix, reads that reach the store | Both | None | | 0.16 to 1.7% | |
| Shop mix, cores | Both | 1.71 to 1.85 | 1.20 to 1.31 | 3.01 to 3.14 | |

| Saturated, thousand gets/s per core | fstore | Null server | Version 0.1.0 | Kvrocks 2.14 |
| --- | --- | --- | --- | --- |
| JSON | 44 to 46 | 69 to 76 | 15 to 20 | 12 to 13 |
| Random | 39 to 51 | 72 to 76 | 17 to 19 | 13 to 14 |

The target for the p99 is 1 ms or twice the null server's, and the shop mix **met it in one run of six**. Throughput per core is
3.0 to 4.0 times that of Kvrocks, and **52 to 71% of the null server's**, against a target of 70%. fstore failed no read.
Kvrocks takes the 10,000 writes/s itself, and has no direct I/O. With `--threads 3`, the shop mix has a p99 of 0.68 to 1.20 ms
and meets the target in five runs of six, but takes **2.07 to 2.29** cores.

The kernel's cache held under 0.001% of fstore's file, and the device delivered 3.5 to 3.7 KiB per shop read of JSON rows and
8.1 to 8.5 KiB of random ones. The files of the buffered systems were evicted ten times a second, and under 0.6% were resident.

Cached reads did not get slower. In the same runs, `bench/peers/run.sh --systems fstore --data-size-mib 1024` gave:

| | Gets/s, 4 cores | Pipeline 16, 4 cores | Pipeline 16, 1 core | p99 at 40,000/s |
| --- | --- | --- | --- | --- |
| Current | 261,000 to 274,000 | 1.80 to 2.10 million | 419,000 to 435,000 | 0.13 to 0.16 ms |
| 0.1.0 | 249,000 to 268,000 | 1.62 to 1.90 million | 335,000 to 395,000 | 0.16 to 0.20 ms |

### A restart with the disk

`bench/ssd.py restart --data-mib 6144 --seconds 8` kills that follower under full load. It listened again after 0.03 s, and
refused no read; 1,400 to 2,600 were lost with their connections in the first second. Every second's p99 was under 5 ms from 2 s
after the start with random rows, and from **3, 4 and 7 s** with JSON rows. With three threads that was 2 or **3 s** for both.

With the catalog and the disk index of 4 TB (`bench/disk_index.py`: 675,000 synthetic packs, on a busy machine), a follower
serves after 0.8 to 1.6 s and takes 143 to 151 MB more than one without a disk. If the disk holds only half of the packs, that
is **204 to 220 MB**.

### Thirty minutes

`bench/ssd.py steady --data-mib 6144 --disk-mib 19500` ran once for each line, with all processes on one 8-core machine. The JSON
rows grow to about 22 times the memory. The null server ran on the same machine afterwards.

| Load | p99 of each minute | Failed reads | Cores | Null server's p99 |
| --- | --- | --- | --- | --- |
| 15,000 reads/s, uniform keys | 3.0 to 5.1 ms in 24 minutes, **6 to 591 ms** in six | None; one minute sent **1.5%** to the store | 1.3 | 1.3 ms |
| 40,000 reads/s, 3 threads, the hot set moves every 2 minutes | **3 ms to over 5 s** | **0.6%**, in three minutes | **2.2** | 13.5 ms |

**Neither holds the target in every minute.** The second machine's device was at its limit even for the null server. The disk
cache took 1.5 bytes per live byte. In the last ten minutes it wrote 3 to 7 bytes per log byte, and the primary wrote **up to 6.4**
to the store, or **8.5** with uniform keys, against a target of 5 for JSON rows.

### A fleet

`bench/fleet.py machine` ran eight followers on separate virtual machines, with 6 GiB of random rows. Their network had a p99 of
6 to 32 ms, and up to 300 ms in single seconds. Each line is one run, and the full-rate readers checked only the shape of
replies. The [journal](fleet-benchmark.md#on-separate-machines) has every phase.

| Scenario | Result |
| --- | --- |
| Full copies, 15,000 reads/s each: an empty restart, a kill, a pause, a slow node, a rolling restart | No read failed on the other followers. Their median second's p99 was 0.9 to **2.5** times the usual, and up to **0.7%** of their reads reached the store. |
| Two copies, 8,000 reads/s each: the same, then adding four and removing two | 5 reads failed on the others, and **1.2%** reached the store, while two were removed; otherwise none failed, and at most 0.03% did. The p99 was 1.5 to **6.6** times the usual 13 ms. |
| The follower with the empty disk, in both | Ready after 1 s, with no failed read. Its p99 was **not under 5 ms**. |
| Every disk lost, under reads | No write failed. The store sent **76%** of its bandwidth, and **most reads failed** for the 60 s of the run. |
| 32 empty followers, two copies | No write failed, but their p99 was **8.7 times** the usual. The store sent **1.37** bytes per pack byte. |

**These machines did not sustain 40,000 reads/s per follower**, with either number of copies.

## Cached reads

### The shop workload

```sh
bench/measure_shop.py --followers 5 --cpus-per-follower 4 --generator-threads 7    # confined
bench/measure_shop.py --duration 45                                                # pinned
bench/measure_shop.py --unpinned --duration 20 --phases null                       # unpinned
```

**Confined**, five followers have default CPU options and four CPUs each, as on machines of their own. **Pinned**, there are
eight with 2 threads each, and each thread that serves or sends reads has its own CPU. Each column is one run on a quiet
host. Times are in ms.

| Measure | Target | Confined | Pinned |
| --- | --- | --- | --- |
| Read p50 | | 0.045 | 0.040 |
| Read p99 | ≤ 2× the next row | 0.19 | 0.16 |
| Null server's p99 | | 0.13 | 0.12 |
| Read p99.9 | ≤ 2 | 1.6 | 0.65 |
| Read p99 within 25 ms of an adoption | ≤ 1.2× the next row | **0.22** | 0.16 |
| Read p99 with checkpoints stopped | | 0.17 | 0.14 |
| Read p99 in the control window, 300 ms after an adoption | | 0.17 | 0.16 |
| Failed reads, of 4.0 million confined and 14.4 million pinned | ≤ 0.01% | 0 | 0 |
| Write acknowledged to visible, p99 | ≤ 5 | 1.9 | 3.5 |
| Longest locked step: median follower; any follower, µs | ≤ 20 at p99 | 4; 5 | 3; **41** |
| Write p99 | ≤ 2× the next row | 168 | 155 |
| The store's PUT p99 | | 109 | 123 |
| PUTs a second | ≤ 100 | 84 | 84 |
| Others' read p99 during one merchant's burst | ≤ 1 | 0.20 | 0.15 |
| The bursting merchant's read p99 | | 1.7 | 1.3 |

- **The locked step:** a run has too few adoptions for a p99. [Table count](#table-count) times the step alone.
- **The burst** adds twice all reads and five times all writes, on its own connections, with one follower confined and two
  pinned. Their threads serve the heaviest connections last. The others' p99.9 was 0.75 and 1.3 ms.

### On a contended machine

The tail depends on the CPU time that the host grants. These are three runs of each command on a busy host. Steal is the
time for which the host withheld the vCPUs, in runs of up to 2.5 minutes. No read of the main phase failed in the runs marked †.

| Placement | Read p99, ms | Generator's own delay, p99 | Null server's p99 | Read p99 near an adoption | Steal, s |
| --- | --- | --- | --- | --- | --- |
| Confined † | 0.16, 0.26, **17** | 0.07, 0.12, 14 | 0.12, 0.13, 4.8 | 0.16, 0.23, **62** | 1, 1, 1 |
| Pinned † | **1.5, 763, 2.1** | 0.92, 759, 1.5 | 0.65, 5.1, 0.12 | **1.9, 910, 2.1** | 47, 81, 30 |
| Unpinned † | **8.4, 81, 30** | 7.4, 78, 29 | 0.27, 3.1, 5.7 | 8.2, 123, 72 | 44, 80, 33 |
| Pinned, 30 s, another host | **18, 0.45**, 0.17 | | 0.28, 0.20, 0.13 | 9.4, 0.43, 0.17 | 84, 13, 7 |

- In the last row, the lag p99 was **6.1**, 4.6 and 4.0 ms. In the worst pinned run it was **6.7** ms, the write p99 822 ms, and the
  others' p99 during the burst **35** ms.
- Unpinned, the followers share their CPUs with the generator, the primary and the store.
  [Busy polling](../docs/operations.md#cpu-placement) may then worsen the tail; the [comparisons](reader-scheduling.md#polling-on-a-busy-host) disagree.
- Longer runs can have a worse tail. One run † of `scripts/run.sh --cached --duration 5m --skip-verification` had no failed read in
  96 million, flat lag, a read p99 of 1.3 ms and **a p99.9 of 23 ms**. Its stalls, of up to 130 ms, were
  [traced to the virtual machine](reader-stalls.md), not to adoption.

### Read overload

`bench/measure_read_overload.py --generator-threads 16` has one reader thread and 250 connections, with cached data. Capacity
is the rate of a closed loop at pipeline 16. Each load lasts 3 s, and recovery is the time from its end to the last reply.
Ranges are over three runs †.

| Load | Served, thousand/s | Refused | Answer p50; p99, ms | Refusal p50; p99, ms | Recovery, s |
| --- | --- | --- | --- | --- | --- |
| Scans, closed loop | 110–122 | None | 18–20; 48–58 | | |
| Scans, 1.5× | 93–94 | 43–49% | 21–23; 128–143 | 10–12; 114–132 | 0.03 |
| Scans, 3× | 51–72 | 78–86% | 26–28; 221–289 | 15–17; 232–263 | 0.02–0.03 |
| Shop mix, closed loop | 344–387 | None | 10–11; 14–18 | | |
| Shop mix, 1.5× | 114–174 | 68–77% | 66–134; 369–965 | 17–24; 277–365 | 0.11–0.23 |
| Shop mix, 3× | 332–340 | **None; they queue** | 2,332–2,416; 2,970–3,070 | | 2.3–2.6 |

**[Refusing](../docs/commands.md#overload) bounds the delay, and costs throughput.** A request that arrives in its own packet takes
about 1.5 µs to receive and refuse, against 2.6 µs to serve in a pipeline, so the served rate falls as the load rises. At
three times the capacity for small reads, receiving alone would need more than the CPU. The backlog then forms too fast to
be told from bulk pipelines, and TCP slows the clients down; the generator dropped 40 to 49% of its reads unsent.

### Each command

`bench/time_commands.py --case-duration 0.25` sends one request at a time from a Python client, on cached data; scanned rows
have 300 bytes. Each figure is the median in one run. A `PING` takes 40 to 100 µs, which is the round trip and the client.

| Read | µs | Read | µs |
| --- | --- | --- | --- |
| `ROW.GET`, 10 B | 49 | `ROW.SCAN`, 1 row; `REV` | 46; 44 |
| `ROW.GET`, 1,000 B | 49 | `ROW.SCAN`, 100 rows; `REV` | 77; 77 |
| `ROW.GET`, 100,000 B | 92 | `ROW.SCAN`, 10,000 rows; `REV` | 2,579; 3,058 |
| `ROW.GET`, 1 MiB | 425 | `ROW.SCAN` past 100,000 deleted rows, after a checkpoint | 51 |
| `ROW.MGET`, 1 key | 52 | The same before a checkpoint; `REV` | 4,034; 4,323 |
| `ROW.MGET`, 10 keys | 60 | `ROW.SCAN` past 6,000 deleted rows in a run | 312 |
| `ROW.MGET`, 100 keys | 165 | `TABLE.LIST`, 100 names | 97 |
| `ROW.GET AFTER`, right after the write | 192 | `TABLE.LIST`, 16,000 names | 719 |
| `ROW.GET LATEST` | 24,806 | Connect, then `ROW.GET AFTER` | 273 |
| `SNAPSHOT.BEGIN`, a get, `SNAPSHOT.END` | 69 | Connect, then `ROW.GET` | 30,978 |
| `INFO` | 267 | | |

`LATEST` and a connection's first read without `AFTER` take one GET of the store, because nodes never compare
clocks. A client that opens a connection per request should pass `AFTER`.

A scan steps over deletions that are not yet merged into the base: those since the last checkpoint, and up to 256 KiB of
them in runs.

Every write takes one PUT: the medians of `ROW.PUT` (10 B, 1 MiB or 100 rows), `ROW.DEL`, `ROW.CAS`, `TABLE.TRUNCATE` and a
transaction of schema changes are 39 to 66 ms.

With the [Python client](../docs/clients.md#python), a small request costs 0.7 to 1.25 times the CPU time of bare redis-py 4.3.4 or
7.4.0, and large scans add about 0.4 µs per row (`PYTHONPATH=clients/python bench/time_python_client.py 127.0.0.1:7401`, three
rounds † on a shared machine). A metrics scrape takes 0.3 ms of CPU time † (`/proc/PID/task/*/schedstat` over 2,000 scrapes).

### Users and TLS

`bench/measure_security.py --duration 6 --rounds 1`, three times †, with OpenSSL 3.0: 16,000 tables with 256 MiB of rows,
one follower, 250 connections, 2,000 users, and 8 prefixes for the reading user. Latency includes the client's own TLS.
CPU time is that of the reader threads.

| | Neither | Users | Users and TLS |
| --- | --- | --- | --- |
| Shop workload at 40,000 reads/s, 2 threads: p99 in ms | 0.14 to 0.20 | 0.15 to 0.18 | 0.25 to 0.28 |
| The same: CPU time per read in µs | 21 to 23 | 23 to 25 | 29 to 32 |
| Unpipelined gets/s, 4 threads | 248,000 to 253,000 | 227,000 to 259,000 | 164,000 to 200,000 |
| The same: CPU time per get in µs | 16 | 15 to 18 | 20 to 25 |

The last column's shop workload was repeated while 32 clients opened TLS connections without pause and 16 sent wrong
passwords. That machine's OpenSSL configuration prefers P-384, which is several times slower than the usual X25519.

| Handshakes and hashes run on | Read p99 in ms | New connections/s |
| --- | --- | --- |
| Other CPUs than the readers | 0.27 to 0.55 | 275 to 293 |
| The readers' two CPUs | 0.83 to 5.4 | 34 to 51 |

The second row is from three runs of 4 s on a busier machine. Those threads yield their CPU every 0.3 ms.

## Data beyond memory

`bench/cold_cache.py SCENARIO` starts its own cluster; `--help` lists the sizes. `--reader-cpus` and `--generator-cpus` give
each thread that serves or sends reads its own CPU. Unless noted, each figure is from one run.

### Hit rate

`hit-rate --data-mib 1024 --read-rate 10000 --warmup-s 5 --duration-s 6 --memory-percents 50 100 150` has one follower
without a disk cache †.

| Hit rate | p99 on `page-server` | On `s3-express` | On `s3` |
| --- | --- | --- | --- |
| 75% | 3.3 ms | 16 ms | 61 ms |
| 89% | 2.8 ms | 12 ms | 49 ms |
| 100% | 0.14 ms | 0.14 ms | 0.13 ms |

### Restarts

`restart --followers 4 --duration-s 14 --reader-cpus {0..7} --generator-cpus {8..13}` kills followers under full load with
2 GiB of rows. Times count from the kill.

| Restart | Serving | `warm:1` | Every later second has a p99 under 5 ms | Later seconds' p99 |
| --- | --- | --- | --- | --- |
| One of four followers, disk cache kept | 0.49 s | 2.0 s | After 2 s | 0.12 to 0.35 ms |
| One of four, empty disk | 0.44 s | 2.6 s | After 3 s | 0.12 to 0.20 ms |
| All four with empty disks, and the store too | 0.65 s | 3.4 s | After 4 s | 0.11 to 0.16 ms |

![Read p99 and lag in each second after a restart](restart.png)

**Eight unpinned followers exceed this machine, and miss the 5 ms.** The host withheld an eighth of the CPU time in both of
these runs:

- In `restart --followers 8 --duration-s 14`, one restarted follower was serving after 0.4 s and warm after 2.4 s, or 3.5 s
  with an empty disk, but its p99 stayed at 7 to 52 ms. When all eight and the store restarted, they were not all warm within
  14 s, and more than 1% of reads failed in nine of 13 seconds.
- `saturated --followers 8` restarts all eight with empty disks, while the store has one CPU. They were serving after 0.7 s.
  In the 40 s of load, **73% of reads failed**, and the followers were warm only after 53 s. No write failed, and the write
  p99 was 0.92 s.

### Data four times the caches

`large --reader-cpus 0 1 --generator-cpus 2 3 4 --warmup-s 15 --duration-s 24` has 32 GiB of rows, and one follower with 1 GiB
of memory and 7 GiB of disk cache at 40,000 reads/s. The whole hot set moves once. The hit rate is 61 to 65%; with a fixed hot
set, no cache of this size could exceed 84%. The follower makes 19,000 to 21,000 GETs a second on four to five and a half
cores. **This load is at the follower's capacity: one run of four failed reads, and missed the target of a 1 ms p99 for
cached rows.**

| Run | Read p50; p99 | Failed reads | p99 of a second client whose rows are cached | Adoptions in 24 s | Peak resident memory |
| --- | --- | --- | --- | --- | --- |
| 1 † | 25 ms; 91 ms | 0 | 0.46 ms | 24 | 1,186 MiB |
| 2 † | 25 ms; 150 ms | 0 | 0.31 ms | 24 | 1,173 MiB |
| 3 † | 3 s; 5 s | **22%** | **12 ms** | 15 | 1,201 MiB |
| 4, on 12 CPUs of another machine | 27 ms; 102 ms | 0 | 0.30 ms | 24 | 1,164 MiB |

When a cold hot set misses faster than the follower fetches, a backlog forms and delays the cached reads too. In the third
run the fetch thread used 0.9 cores, against 0.7 in the others.

The current disk cache keeps packs instead of pages. With `large --data-mib 8192 --memory-mib 512 --disk-mib 1536 --read-rate 5000`,
alternately on four 8-core machines, its hit rate is 66.1 to 66.9% against 67.0 to 67.4%, and it reads twice the bytes from the store.

`miss` gives every GET 100 ms, and reads 4 GiB of rows through 256 MiB of memory. Of its gets, 99.9% finish within two
such requests, and the slowest within four †.

`overload --data-mib 1024 --memory-mib 64` sends three times as many requests as the path to the store carries, so that
about half of the reads could be served. On paths of 100 and 2,000 requests a second, 45% and 32% are †.

`load` writes a bulk load through the log. Resident memory peaks 157 MiB above a [limit](../docs/caching.md#memory-limit) of 512
MiB, 130 MiB above one of 1,024 MiB, and at 541 MiB with a limit of 256 MiB †.

### What a cold read fetches

`bench/measure_cold_reads.py` reads through a follower with 16 MiB of memory and no disk cache. The ranges cover three
alternating runs of 0.1.0 and the current version, on a busy machine.

| Case | 0.1.0 | Current |
| --- | --- | --- |
| Get of an absent key beside a 15 MiB value | 15 MiB, 223 to 314 ms | No fetch, 0.2 ms or less |
| Bytes written for ten small rows beside it | 15 MiB | 2 KiB |
| `ROW.SCAN LIMIT 1` after the first 8,000 rows of 4 KB were deleted | 31 MiB, 3.8 to 4.1 s | 8 KiB, 24 to 159 ms |
| That scan in a queue of 500 rows/s: p50; p99 | 27 to 37 ms; 609 to 997 ms | 0.6 ms; 45 to 148 ms |
| Get of a recently updated row; scan of 20 rows | 8.5 KiB; 40 to 45 KiB | 4.1 KiB; 30 KiB |
| Bytes written per deletion, scattered over a table of 16 MiB | 1.5 KiB | 5.4 to 5.7 KiB |

The last row is the price of merging deletions early: a scattered deletion costs about as much as a scattered update.

With only interior pages in memory, a get on a shop table fetches 1.03 leaves, ten gets 10.3, and a scan of 20 rows 5.2,
almost always in one round. `build/release/bin/table_test --gtest_filter='*ShopReads*'` counts them.

### Store traffic

`traffic --warmup-s 240 --duration-s 90` has 4 GiB of rows, 512 MiB each of memory and disk cache, 10,000 writes/s, 10
reads/s, and garbage collection with a retention of 10 s. These are single runs of stored format 2 on a busy machine; the
follower's columns are with the disk cache of 0.1.0.

| Writes | `--value-format` | Bytes written to the store per log byte | Bytes read by the follower | Its requests per second | Checkpoint thread, cores |
| --- | --- | --- | --- | --- | --- |
| Shop mix | `random` | 7.7 | 1.8 | 350 | 0.16 |
| Shop mix | `json` | 4.2 | 1.0 | 300 | 0.21 |
| `--write-pattern scattered` | `random` | 13.4 | 2.9 | 710 | 0.24 |
| `--write-pattern scattered` | `json` | **6.9** | 1.7 | 590 | 0.32 |

Without compression, the shop mix writes 7.7 bytes on 0.15 cores with either kind of row. A JSON leaf shrinks 2.6 times, and
takes 13 µs to compress and 3 µs to decompress; recognizing a random one takes 1 µs (`build/release/bin/page_compression`).

A follower without a disk that has the whole database in memory reads 0.12 to 0.14 bytes per log byte.

### Store requests and cost

For the shop workload, at assumed prices of $5 per million PUTs and $0.40 per million other requests, without storage:

| Node | Requests per second | Per 30 days |
| --- | --- | --- |
| Primary, PUTs | 88 | $1,140 |
| Primary, other requests | 260 | $270 |
| A follower with everything cached | 5 | $5 |
| Warm handover of a follower with far more data than cache | 340 | $350 |
| Each 1% of misses at 40,000 reads/s, at 1.5 GETs each | 600 | $620 |

A primary and eight followers cost $1,450 if the followers hold the whole database, and otherwise $4,200 plus their misses. The
misses of the `large` scenario would cost $22,000 per follower, so a larger disk cache is nearly always cheaper.

## One node's limits

### Each dimension

```sh
bench/measure_scale.py run --duration 20 >> results.jsonl    # needs 7 CPUs and about 10 GB of memory
bench/measure_scale.py plot results.jsonl scale.png
```

One follower and 1 GiB of rows, grown in one dimension at a time. One run each, two at a time on 16 CPUs each; the follower's
two reader threads and the generator's two have reserved CPUs. No request failed, and all meet the target of a 1 ms read p99.
Lag is the time from a write's acknowledgement until the follower serves it; it did not grow in any run.

| Scenario | Read p99, ms | Read p99.9, ms | Lag p99, ms | Write p99, ms | Checkpoint, s |
| --- | --- | --- | --- | --- | --- |
| Unchanged, 16,000 tables | 0.10 | 0.23 | 0.1 | 165 | 0.49 |
| 1,000,000 tables | 0.10 | 0.14 | 0.9 | 150 | 0.61 |
| Over 99% of the tables change in every checkpoint | 0.12 | 0.18 | 0.5 | 136 | 0.64 |
| 1,000 schema changes/s, of 8 tables each | 0.12 | 0.22 | 0.4 | 175 | 0.49 |
| 50,000 writes/s | 0.12 | 0.17 | 2.5 | 148 | 0.63 |
| 10,000 sessions | 0.15 | 0.30 | 0.2 | 165 | 0.55 |

At 50,000 writes/s the primary needs about two CPUs. On a machine where it did not always get them, the write p99 was
**0.6 to 7 s** †.

### Table count

The figures are from the same series. Idle memory is the range of three runs † on a busy machine.

![Six measures against the table count](scale.png)

| Tables | 1,000 | 16,000 | 160,000 | 1,000,000 |
| --- | --- | --- | --- | --- |
| Read p99, ms | 0.10 | 0.10 | 0.12 | 0.10 |
| Longest of about 20 locked steps, µs | 3 | 5 | 4 | 4 |
| Handles replaced per adoption | 930 | 3,800 | 5,500 | 6,600 |
| Building the plan, ms | 0.33 | 2.4 | 5.3 | 9.1 |
| Adoption's whole first phase, ms | 150 | 240 | 310 | 340 |
| Writing a checkpoint, ms | 370 | 490 | 590 | 610 |
| Follower killed to serving, s | 0.21 | 0.30 | 0.34 | 1.4 |
| Primary killed to serving as primary, s | 0.40 | 0.32 | 0.58 | 1.9 |
| Idle primary without pages, MiB | 87 | 112 to 115 | 179 to 188 | 455 to 462 |
| Idle follower without pages, MiB | 80 to 84 | 83 to 85 | 139 to 147 | 342 to 346 |

The first phase and the checkpoint include deliberate pauses, which spread each over about 0.35 s.

A table with a 14-byte name and no runs takes about 390 resident bytes on the primary and 275 on a follower. Each
of its up to four runs adds 56 bytes. This memory counts toward `--memory-cache`, and a starting node briefly holds the decoded
catalog too, which about doubles it.

`build/release/bin/adoption_cost --adoptions 200` times the locked step alone, with cold CPU caches and up to 80 tables
dropped between the phases. In three runs on a busy machine, its p99 was 1.7 to 7.6 µs for all four sizes with 1% of the
tables changed, and for 16,000 tables that all change.

### Write and miss overload

`bench/measure_overload.py` loads nodes with `--memory-cache 512MiB` for 20 s, while eight probes each send one request at a
time. The data is 3 GiB in 32 tables. Ranges are over three or four runs † of a build whose checkpoints still waited for
merges; [Large tables](#large-tables) has the current behavior of writes.

| Load | Answered per second | What the probes see | Peak memory, MiB | Recovery, s |
| --- | --- | --- | --- | --- |
| 5,000 scattered writes/s, within capacity | 5,000 | Answers in 70 ms | 632 to 636 | |
| 50,000 scattered writes/s | 13,000 to 18,000 | Answers in 0.1 s, or `UNAVAILABLE` in 1 to 2 ms at the median and 1.9 s at most | 705 to 836 | 0 to 4.7 |
| 60,000 reads/s that miss the cache | 12,000 to 28,000 | Answers in 0.1 to 0.3 s, 0.7 s at most | 646 to 672 | 0 |

Recovery is the time from the end of the load until no probe is refused or takes over 0.5 s.

### Large tables

`bench/measure_merges.py` writes to 4 GiB in 32 tables, on nodes with `--memory-cache 512MiB`. One run
each †, on four to six CPUs.

| Load | Checkpoint: median; longest, s | Writes | Primary's peak memory, MiB |
| --- | --- | --- | --- |
| 30,000 scattered writes/s, beside 5,000 shop writes/s of other merchants (`--duration 40`) | 0.85; 1.07 | Scattered: 11,900/s, and the rest fail. Others: none fails, p99 185 ms | 657 |
| 10,000 shop writes/s (`--duration 330`) | 0.38; 0.59 | None fails, p99 154 ms | 648 |

In the second run the primary wrote 5.4 bytes per log byte. The interior pages fit into its cache, which they would not at 4 TB.

Scattered writes to uncached tables cost a leaf read and a leaf write per row, and such merges take at most 64 MiB of pages
per checkpoint. Beyond that, [writes to those tables wait or are refused](../docs/commands.md#writes).

## Several machines

The machines are AMD EPYC virtual machines with 4 GiB per core on shared hosts, which took up to a core from a machine
and differ in speed by up to a factor of 2. A userspace tunnel connects them, with a round trip of about 2 ms and at most
700 MB/s per machine. Each follower's reads therefore come from a generator on its own machine, and
[are checked afterwards](../docs/benchmarking.md#generators-on-several-machines). Each figure is from one run.

### Followers

The data is cached. The page store, the primary and the writing generator each have 8 cores, and each follower has 6.

```sh
# On each follower's machine:
taskset -c 0-3 fstore follower --store http://store:7400/shop --threads 2 --reader-cpus 2,3 --memory-cache 8GiB \
  --listen 0.0.0.0:7401 --advertise "$HOSTNAME:7401" --allow-anonymous &
# Once, anywhere. Stop it with SIGINT after the readers have finished.
fstore bench --primary a:7401 --followers b:7401,c:7401 --read-rate 200 --sessions 4 --duration 1h --history writes.history
# On each follower's machine, after the load:
taskset -c 0,1,4,5 fstore bench --null-target --followers 127.0.0.1:7401 --reader-cpus 4,5 --spin 1ms \
  --warmup 10s --duration 40s --json --history reads.history
fstore check writes.history --reads reads.history
```

| Followers | 1 † | 8 † | 32 † |
| --- | --- | --- | --- |
| Reads/s answered, of 40,000 offered to each | 39,998 | 320,042 | 1,280,010 |
| Failed reads; violations | 0; 0 | 0; not checked | 0; 0 |
| Read p99 in ms: median follower (range) | 0.39 | 0.38 (0.14 to 9.4) | 1.43 (0.39 to 8.7) |
| A null server on the same machines | 0.21 | 0.26 (0.10 to 4.3) | 0.39 (0.13 to 7.6) |
| Read p99 within 25 ms of an adoption, median follower | 1.7 | 0.65 | 1.8 |
| Read p99 across the tunnel, at 200 reads/s | 4.0 | 4.8 in the median second | 24 |
| Write p99, ms | 190 | 147 in the median second; at most 474 | 914 |
| Primary: cores; MB/s sent | 0.66; 37 | 0.83; 74 | 0.86; 232 |
| Store: GETs/s; PUTs/s; MB/s sent | 31; 86; 7 | 100; 84; 11 | 3,934; 83; 77 |

Throughput is linear. The p99 is under 1 ms on 6 of the 8 followers and **12 of the 32**, and follows the CPU time that their
hosts took. The builds in the runs with 1 and 32 had no polling reader threads and no quick retry of a lost SYN.
Each follower costs the primary the 6 MB/s of the log. The store's load depends on how many merge inputs the followers
have cached, since they [fetch the pages that they cannot rebuild](../docs/caching.md#warm-handover): the 8 had received the
load, and most of the 32 had started later and prewarmed.

### Many cold followers

The store's one machine sends about 450 MB/s, and each empty follower reads up to twice the size of what it caches.

| Started at once with empty disks | Writes | Followers |
| --- | --- | --- |
| The store and seven nodes, under full load; 3 GB † | Resume after 4.1 s, then a p99 of up to 4 s | Serve within 0.9 s, but nearly all reads fail for over a minute |
| 32 followers without reads; 2 GB | 3.5% fail in 130 s; a p99 of up to 10 s | Not warm after 130 s |

### Kills at peak

One follower gets SIGKILL and restarts a second later under full load. About 20 s after that the primary gets SIGKILL, and
another follower takes over.

| Followers | 8 † | 32 † |
| --- | --- | --- |
| Longest interval without an acknowledged write, s | Not recorded; the term changed after 2.1 | 2.24 |
| Failed reads on the followers that were not killed | 0 | 0 |
| Their p99 in the two seconds without a primary: median; worst follower, ms | 0.19 to 0.21; 4.2 | 0.8 to 1.0; 16 |
| Their worst second of the run, p99 in ms | 5.0 | 188 |
| Worst second of the follower that became the primary | 16 | 237 |
| The killed follower: failed reads; seconds until its p99 is under 15 ms | 59,396; 7 | 1,060,666; over 35 |

The followers in the first run had a disk cache, and those in the second had none. A follower that takes over shares
its four cores with the checkpointer.

On one machine, with two pinned followers at full load, writes resumed 2.19, 2.09 and 2.13 s after the primary's
SIGKILL. No read failed, and no second in between had a p99 over 0.16 ms.

### Store outage

The store was paused for 60 s under three followers with 13,334 reads/s each †.

| Measure | Result |
| --- | --- |
| Reads with `MAXSTALE 1000` | Refused with `STALE` |
| Other reads on open connections | Served, at a median of 960 ms |
| Peak resident memory | Primary 3,169 to 3,623 MiB; followers at most 256 MiB more |
| Longest interval without an acknowledged write | 60.6 s |

### Data size

SeaweedFS 4.18 without replication holds 16,000 tables; the largest has 0.36% of the data, which is 14 GB at 4 TB. One
8-core machine runs its master and filer, and every machine runs an S3 gateway. The storage machines also run the
importers. The primary and one follower have 8 cores and `--memory-cache 16GiB` each, and no disk cache.

```sh
data="--store http://127.0.0.1:8333/bucket/db --data-size 400GB --writer-id 1"
fstore bench $data --load-only --load-threads 1 --shard-count 20 --shard-index 0   # 0 to 19, one per machine
fstore bench $data --skip-load --primary a:7401 --followers b:7401 --read-rate 50 --sessions 4 --duration 1h \
  --skip-verification --history writes.history &
# On b:
fstore bench $data --null-target --followers 127.0.0.1:7401 --warmup 10s --duration 30s --read-rate 1000 --history 1.history
fstore bench $data --null-target --followers 127.0.0.1:7401 --warmup 10s --duration 30s --zipf 3 --history 2.history
```

Writes run at the full 10,000 rows and 20 schema changes a second throughout. Times of adoptions and checkpoints are from
`INFO`; the longest checkpoint may be one during the import.

| Values | 40 GB † | 400 GB † | 4 TB † |
| --- | --- | --- | --- |
| Storage machines | 20 of 1 core | 20 of 1 core | 165 of 2 cores |
| Import, s | 53 | 489 | 905, for 4.19 TB stored |
| Adoption's locked step on the follower, p99, µs | 8 | 6 | 7 |
| Adoption's first phase: mean; maximum, s | 0.54; 0.87 | 0.55; 2.8 | 0.62; 0.84 |
| Checkpoint: mean; maximum, s | 0.72; 2.0 | 1.02; 8.1 | 1.32; 6.0 |
| Follower's restart until it serves, 3 runs, s | 0.37 to 0.99 | 0.27 to 0.56 | 0.59 to 0.73 |
| Idle primary's restart, s | 0.30 | 0.33 | 0.80 |
| Follower's memory: when it serves; beside its cached pages under load, MiB | 371 to 401; 665 | 368 to 397; 1,489 | 533 to 561; 2,186 |
| Reads of a small hot set (`--zipf 3`, 0.2% to 0.3% misses) at 40,000/s: p50; p99, ms | 0.08; 1.9 | 0.06; 0.73 | 0.09; 3.3 |
| Default reads at 1,000/s: share that misses; p50; p99, ms | 72%; 15; 95 | 82%; 9; 203 | 85%; 26; 89 |
| Write p50; p99, ms | 59; 246 | 63; 4,463 | 233; 801 |
| Failed reads or writes outside restarts; violations | 0; 0 | 0; 0 | 0; 0 |

The follower held 2.4, 6.3 and 7.8 GiB of pages, and the memory beside them grew with that. The default reads are spread
over all rows, and in a run this short most of them go to the store. These stores could not serve that at 40,000 reads/s,
so it is not measured; see [sizing](../docs/caching.md#sizing). The runs also end before most merges start, so they do not show
the steady state of merging and collection at these sizes.

## Bulk operations

### Import and export

`bench/time_transfer.py` generates shuffled rows with incompressible text values, and times each command against a new
page store. Files and store are in memory (tmpfs). "Log" is the best case for ordinary writes: the same rows, already
sorted, as pipelined `ROW.PUT`s of 128 KiB. "Copy" is `cp` of the input file. Ranges are over three runs †, or two where
marked \*.

| Input | Size | Copy | Import | Its peak memory | Log | Export |
| --- | --- | --- | --- | --- | --- | --- |
| 2,000 rows, 8 tables, JSON Lines | 1.2 MB | 0.01 s | 0.31 to 0.44 s | 60 MiB | 0.08 to 0.17 s | 0.41 to 0.54 s |
| 2 million rows, 16,000 tables, JSON Lines | 1.2 GB | 0.64 to 4.4 s | 2.3 to 4.7 s | 834 MiB | 10.2 to 10.3 s | 3.2 to 3.9 s ‡ |
| The same as CSV | 1.2 GB | 0.59 to 0.77 s | 2.8 to 3.4 s | 863 MiB | 10.1 to 10.9 s \* | |
| 5 million rows of 10 to 30 bytes, 1 table, CSV | 250 MB | 0.15 to 0.19 s | 1.3 to 1.4 s | 578 MiB | 6.7 to 7.2 s | 1.0 to 1.1 s |
| 1 million rows, 500,000 tables, JSON Lines | 214 MB | 0.14 s \* | 6.9 to 7.9 s \* | 588 MiB | 8.5 s (one run) | 3.9 to 5.1 s ‡ |

‡ On 14 vCPUs, shared with other work.

Small inputs take about ten sequential requests to the store. An export has `--threads` times 4 MiB in flight, so more
threads help until the network is full. [`fstore bench --load-only`](../docs/benchmarking.md#large-data-sets), which neither
parses nor sorts, loads 8 GB in 3.5 to 5.2 s with 8 threads under the same conditions.

### Large imports

`bench/time_import_pause.py` imports 1,000,000 tables into a serving database. Two runs †, the second under a profiler.

| Longest wait, s | New tables | `--replace` |
| --- | --- | --- |
| Of a write | 1.4, 1.8 | 1.9, 2.2 |
| Of a follower's `LATEST` read | 1.7, 2.3 | 5.3, 5.9 |

### Inspection

Three runs † of each [`fstore inspect`](../docs/inspect.md) command, timed with `/usr/bin/time` on 14 busy vCPUs:

| Database | Summary | `--tables` | `--verify` | Its peak memory |
| --- | --- | --- | --- | --- |
| One row | 0.2 s | | 0.2 to 0.3 s | 42 MiB |
| One table, 1.4 GiB | | | 2.7 to 3.6 s | 332 MiB |
| 16,000 tables, 1.8 GiB in packs | 0.3 s | 0.3 to 0.4 s | 4.3 to 6.5 s | 428 MiB |
| 1,000,000 tables of one row | 1.0 to 1.3 s | 6.1 to 8.8 s | 2.1 to 2.6 s | 367 MiB |

## Peers

```sh
bench/peers/run.sh --systems null valkey fstore --data-size-mib 1024 --throughput-seconds 2 --latency-seconds 5
```

[Benchmarking](../docs/benchmarking.md#comparing-with-other-systems) describes the script, each system's setup and the limits of the
comparison. Reads are single gets over 250 connections. Each figure is the median and range of three rounds. PostgreSQL's are
two rounds on another machine of the same type.

| Thousand gets/s | Unpipelined, 4 cores | Unpipelined, 1 core | Pipeline 16, 4 cores | Pipeline 16, 1 core |
| --- | --- | --- | --- | --- |
| Null server | 304 (290–310) | 52 (47–53) | 3,904 (3,797–4,367) | 708 (655–724) |
| **fstore follower** | 185 (183–217) | 44 (35–47) | 1,605 (1,524–1,843) | 392 (374–401) |
| Valkey 9.1 replica | 220 (185–224) | 42 (39–44) | 620 (472–657) | 269 (267–306) |
| PostgreSQL 18.6 standby | 23, 25 | 5.8, 6.9 | 34, 37 | 7.4, 7.6 |

The replica's CPUs were 100% busy, except Valkey's at pipeline 16 on 4 cores (75%). The follower had no cache miss. Its
unpipelined rate on 4 cores varies between machines: on another of the same type, without the peers, it was 256 (232–287).

| Milliseconds at 40,000 gets/s, 4 cores | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Null server | 0.020 (0.019–0.026) | 0.085 (0.081–0.116) | 0.16 (0.16–0.30) |
| **fstore follower** | 0.031 (0.029–0.032) | 0.136 (0.135–0.137) | 0.50 (0.44–0.62) |
| Valkey replica | 0.056 (0.054–0.059) | 0.182 (0.182–0.197) | 0.37 (0.34–0.38) |
| PostgreSQL standby | Does not sustain the rate | | |
| RocksDB, all gets | 1,141 (776–1,636) | 2,114 (2,064–3,154) | 2,198 (2,198–3,255) |
| RocksDB, gets due during a catch-up | 1,275 (952–1,644) | 1,971 (1,938–3,154) | 2,213 (1,963–3,270) |

Adoption and log application share the serving threads' cores here. The RocksDB 11.8.1 secondary was measured separately, on
8 CPUs of a shared machine of the same type with Linux 7.3 and its files in memory (`--systems rocksdb --data-size-mib 1024
--latency-seconds 8`). Its median catch-up takes 0.57 to 0.80 s, and gets queue behind it.

| Target | fstore, as a ratio within each round | Met |
| --- | --- | --- |
| Unpipelined, 4 cores: at least 2× Valkey | 0.97× (0.83–1.00) | **No** |
| Unpipelined, 4 cores: at least 85% of the null server | 64% (60–70) | **No** |
| Pipeline 16, 1 core: at least 2× Valkey | 1.40× (1.31–1.45) | **No** |
| Pipeline 16, 4 cores: at least 6× Valkey | 3.0× (2.4–3.2) | **No** |
| p99 at most 2× the null server's | 1.59× (1.17–1.69) | Yes |
| p99.9 at most 2 ms | 0.50 ms (0.44–0.62) | Yes |

The null server itself reaches only 1.4 to 1.6 times Valkey's unpipelined rate on 4 cores, so the first target is above
the limit of loopback TCP on this machine. [The cost of a read](read-path.md) has the breakdown.

## Adoption designs

`experiments/adoption_designs` builds four followers that adopt checkpoints in other ways than
[the product](../docs/architecture.md#two-phase-adoption). They share its engine, server, page cache and warming, and their
costs are real work: none sleeps. They replace private functions, and so build only against version 0.1.0.

| Binary | First phase | Under the schema lock | Handles invalidated |
| --- | --- | --- | --- |
| `fstore-locked-walk` | Warming only | Reads the full catalog from the store, diffs it, commits | All |
| `fstore-invalidate-all` | The product's | Rebases, commits | All |
| `fstore-retry-walk` | Reads and diffs the full catalog | Commits if the schema epoch is unchanged; otherwise the plan is discarded and the catalog read again | Changed |
| `fstore-retry-diff` | The same | The same, but a retry keeps the catalog and repeats only the diff | Changed |
| `fstore` | Reads and diffs the new manifests | Rebases, commits (under the writer lock) | Changed |

In the four experiments a schema change needs the schema lock, and the log behind it waits. A session that finds a
handle invalid takes the same lock, resolves the table's descriptor and reads its root pages through the page cache.
The experiments are tuned in their own favor: nobody spins, sessions yield the lock to adoption and schema changes,
invalidation is O(1) and keeps cached pages, and the catalog is read in one round of parallel requests.

```sh
scripts/build_released.sh
taskset -c 0-7 bench/compare_adoption.py    # 14 minutes; needs python3-matplotlib and python3-botocore
```

Each run starts a page store, a primary and one follower. It has 256 MiB of rows. After 23 s the follower is killed and
restarted with empty caches, and then measured for 25 s. The page store is not restarted, so its cold factor does not
apply.

Five of the schema changes per second are probes: a `TABLE.CREATE`, then a `TABLE.LIST` with `AFTER` on the follower.
Lag is `fstore bench`'s time from a write's acknowledgement to the first answer that contains it.

Each cell has the median and range of three runs †. Rows with a p99 take the median over the seconds of a run. Three
comparisons ran at once, each in another order and on 8 vCPUs of its own. No thread was pinned, so compare the latencies with
each other only.

|  | locked-walk | invalidate-all | retry-walk | retry-diff | product |
| --- | --- | --- | --- | --- | --- |
| Lock held by adoption, % | 6.9 (6.1 to 7) | 0.00067 (0.00052 to 0.0018) | 0.0013 (0.0008 to 0.0022) | 0.00085 (0.00062 to 0.00095) | 0.00016 (0.00013 to 0.00017) |
| Lock held by reopening sessions, % | 1.3 (1.3 to 2) | 1.4 (1.4 to 2) | 0 | 0 | 0 |
| Schema-change wait, median, ms | 0.3 (0.29 to 0.33) | 0.28 (0.27 to 0.31) | 0.26 (0.23 to 0.27) | 0.27 (0.27 to 0.31) | 0.25 (0.25 to 0.32) |
| Schema-change wait, maximum, ms | 69 (57 to 96) | 5.2 (3.9 to 5.7) | 8.6 (8 to 16) | 6.8 (5.5 to 53) | 8 (4.5 to 30) |
| Lag p99 after 10 s, ms | 30 (2.9 to 34) | 1.5 (1.2 to 1.7) | 1.3 (1.2 to 1.5) | 1.6 (1.1 to 1.6) | 1.2 (1.1 to 1.7) |
| Lag slope, ms/s | -0.76 (-0.8 to 0.95) | 0.017 (0.012 to 0.03) | -0.0048 (-0.015 to 0.063) | -0.017 (-0.023 to -0.0003) | -0.014 (-0.023 to 0.014) |
| Handles opened per second | 14,214 (14,194 to 14,706) | 14,400 (14,318 to 14,914) | 5,302 (5,266 to 5,324) | 5,112 (5,093 to 5,118) | 5,151 (5,131 to 5,351) |
| Read p99 in the first 10 s, ms | 49 (35 to 50) | 2 (1.4 to 2) | 1.3 (1.2 to 2) | 1.8 (1.1 to 2) | 1.1 (1.1 to 2.1) |
| Read p99 after 10 s, ms | 39 (39 to 43) | 1.4 (1.4 to 1.7) | 1.4 (1.4 to 1.5) | 1.4 (1.2 to 2) | 0.96 (0.82 to 1.1) |
| Failed reads, % | 1.5 (1.4 to 1.5) | 1.3 (1.3 to 1.5) | 1.5 (1.5 to 1.6) | 1.6 (1.4 to 1.7) | 1.4 (1.4 to 1.5) |
| Adoptions per second | 0.96 (0.96 to 1) | 0.96 (0.96 to 1) | 1 | 0.96 | 0.96 (0.96 to 1) |
| Discarded plans | 0 | 0 | 40 (24 to 44) | 16 (15 to 19) | 0 |
| Largest overlay, MiB | 10 (7.1 to 11) | 10 (7.7 to 11) | 14 (14 to 15) | 10 (9.5 to 11) | 11 (10 to 11) |

![Each figure per second after the restart: the median of three runs, with their range shaded](adoption-designs.png)

The plotted values are rounded to 1% of their axis.

- **`locked-walk`** holds the lock for about 70 ms per adoption. Every session that needs a closed handle waits for it,
  which gives 40 times the product's read p99 and 25 times its lag. The lag does not grow without bound, because the
  walk is shorter than the checkpoint interval.
- **`invalidate-all`** opens 2.8 times as many handles as the product. Sessions hold the lock for up to 14% of a second
  while the cache is cold, and 1.5% afterwards. Read p99 is 1.5 times the product's.
- **`retry-walk`** discards 1.6 plans per adoption and **`retry-diff`** 0.7. Both keep up at 20 schema changes/s. They
  cost store reads and CPU time, and their read p99 is 1.5 times the product's.
- **The product** holds its lock for under 2 µs per second, discards nothing, and opens only the handles of the tables
  that a checkpoint changed. Sessions never take the lock.

In every design about 1.5% of the reads fail: those sent while the follower is down or loading.
