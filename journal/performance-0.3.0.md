# Performance of version 0.3.0

This was the manual's page at commit 0e94245a. It also has the first short runs of version 0.5.0, which [its final figures](performance-0.5.0.md) replace.

Unless a section names version 0.5.0, its figures are of version 0.3.0, or of 0.2.0 in the same run. The [journal](capacity.md) names the build behind each.
Reads from SSD are [slower in 0.4.0](bug-shared-hung-device.md): by 0.2 ms at the p99, and by 8% in capacity.
What was measured only on [earlier versions](performance-0.2.0.md) is there too: TLS, import and export, 4 TB without a disk
cache, PostgreSQL, RocksDB and the alternative adoption designs.

- The load is the [shop workload](../docs/benchmarking.md#workload): 16,000 tables, 250 sessions and 40,000 reads/s per follower, 10,000 writes/s,
  20 schema changes/s and a checkpoint every second, on latency profile `s3`. Nodes have default options, but databases keep no
  [history](../docs/backup.md) unless stated otherwise.
- Unless stated otherwise, a follower has 4 CPUs, 1 GiB of memory, and 12 GiB of JSON rows in its disk cache.
- The *large machine* has 32 AMD EPYC vCPUs, and a *small machine* has 8. Both are virtual, with virtual disks, and otherwise idle.
  Small machines differ in speed by up to a factor of 3, so compare figures within a row.
- Answers are checked. Latency is measured at the client, from the intended send time, and a failed read counts as 5 s. Missed targets are bold.

Run `scripts/build.sh` first, and pass `--no-history` to `bench/run.py` to repeat a measurement without a history. Any other script under
`bench/` that this page names is in commit b3c4af91, and needs `PYTHONPATH=.:tests`.

## Write latency

These figures are of version 0.5.0 with three [log nodes](../docs/log-nodes.md), in three runs on the large machine that alternate with version 0.4.0, which commits in the store.
All log nodes share one disk, and every command has `--primary-option busy-poll=200us`. `bench/run.py commit` sends 10,000 writes/s. It ran for 30 s with
PostgreSQL, and for only 3 to 10 s in the other rows.

| System | Median, ms | p99, ms |
| --- | --- | --- |
| One round trip and one `fdatasync` | 0.23 to 0.30 | |
| Log nodes | **0.89 to 0.93** | 2.6 to 3.0 |
| Log nodes, with 1 ms of round-trip time between nodes | **2.9 to 3.0** | **4.7 to 5.6** |
| PostgreSQL with a synchronous standby | 1.95 to 2.06 | 12 to 15 |
| etcd, through its JSON gateway | 3.0 to 3.5 | 21 to 24 |
| Store only, profile `s3-express` | 26 | 53 to 55 |
| Store only, version 0.4.0 | 107 to 111 | 187 to 222 |

The targets are a median of at most 1.5 times the first row and half of PostgreSQL's, and a p99 of 5 ms.

`bench/run.py applications` uses PHP and ioredis clients. Each phase ran for only 3 or 4 s.

| Measure | Log nodes | Version 0.4.0 | PostgreSQL |
| --- | --- | --- | --- |
| A new connection's first read, median in ms | 0.78 to 0.91 | 92 | 4.7 to 5.5 |
| A checkout, median in ms | 1.9 to 2.2 | 150 to 162 | 6.5 to 8.6 |
| Read p99 in ms of a shared client with 25 writes/s | 1.1 to 1.4 | 3,454 to 3,674 | 0.42 to 0.50 |
| Commits a second, when 16 clients read and replace one row | 930 to 998 | 11 | 91 to 106 |

In `bench/run.py failover`, writes resume 0.41 to 0.48 s after the primary is killed, and 1.29 to 1.38 s after it is paused. In version 0.4.0, that takes 0.50 to 0.69 s and 1.7 to 1.9 s.
In `bench/run.py log-faults`, no request fails when one log node fails, and the slowest write takes 12 ms. The write p99 of the median second is then 3.9 to 4.8 ms, and that of the worst second **5.1 to 6.7 ms**. Reads are not delayed.

No request failed in two runs of `bench/run.py store-outage --memory-mib 4096`, an outage of 60 s at 10,000 writes/s. At that rate, with eight followers, `bench/run.py bill` puts the store's requests at $177 a month.

`bench/run.py peak` [overloads followers of four CPUs](../docs/performance.md#the-peak). At half its read rate, 20,000 writes/s and 6 GiB, no request failed in three runs of 30 s. Reads include those from SSD.

| Measure, in ms | Direct | Through the router |
| --- | --- | --- |
| p99 of all reads in each run; the target is 2 | **2.3, 3.1, 6.4** | **5.8, 8.5, 283** |
| Median of `LATEST` reads; the target is 0.5 if cached | **1.0 to 1.4** | **1.7 to 2.0** |
| Median of first reads, likewise | **1.4 to 2.0** | **2.7 to 3.1** |
| Write p99; the target is 5 | **6.2 to 14** | **18 to 32** |

## Write rate

These are single runs of version 0.5.0 on the large machine, with three log nodes, a primary on 8 CPUs and one follower. They are too short to show that a rate is sustained. No request to fstore failed.

| Scenario of `bench/run.py` | Seconds | Result |
| --- | --- | --- |
| `write-rate` | 24 | 150,000 rows/s of the shop workload, with a write median of 6 ms and a p99 of 38 ms. That is close to the limit of the primary's control thread. |
| `scattered-write-rate --data-mib 4096 --memory-mib 2048` | 48 | 50,000 scattered rows/s, with a write median of 1.3 ms and a p99 of 7.7 ms. Kvrocks, on the primary's 8 CPUs and with an unsynced log, completed 34,000 a second and failed the rest. |
| `reads-during-writes` | 60 | 50,000 scattered rows/s on 15 GiB, while 40,000 reads/s had a p99 of 1.19 ms, against 0.58 before and 0.53 afterward. In the last 20 s the store got 3.2 bytes per log byte, and the follower's SSD 2.3. |
| `sale-writes` | 15 | 60,000 rows/s for one merchant beside 10,000 for the others, with a write p99 of 4.8 ms for both |

## String commands

These are three alternating rounds of version 0.5.0 on the large machine, with phases of only 5 s. No request failed, and steal time was at most 0.02%.

```sh
bench/run.py strings --paths direct router --data-mib 64 --seconds 5 --warmup-seconds 2
```

The latencies are in ms, at 40,000 `GET`s and 10,000 `SET`s a second. The last column is a separate phase without writes.

| System | `GET` median | `GET` p99 | `SET` median | `SET` p99 | Thousand `GET`s/s in pipelines of 16 |
| --- | --- | --- | --- | --- | --- |
| fstore with three log nodes | 0.62 to 0.68 | 1.7 to 2.0 | 1.06 to 1.11 | **5.4 to 5.9** | 1,541 to 1,635 |
| The same through the router | 0.73 to 0.79 | 2.5 to 2.6 | 1.02 to 1.11 | **5.4 to 7.0** | 1,461 to 1,754 |
| Valkey 9.1 with `WAITAOF` on a primary and a replica | 1.7 to 4.4 | 5.5 to 8.0 | 5.2 to 13 | 14 to 21 | 526 to 567 |
| One Kvrocks 2.14 with a synced log | 0.10 to 0.12 | 0.73 to 4.0 | 0.22 to 0.29 | 3.0 to 6.8 | 417 to 453 |

The target for a write's p99 is 5 ms. Kvrocks has the lowest medians, but keeps only one copy. It has four CPUs, like fstore's follower, which confirms that each `GET` is current.
Valkey's reads go to its primary, which has no I/O threads, because a replica could return a stale value. All logs share one disk.

## The change feed

These are three runs of version 0.5.0 on the large machine, with phases of only 8 s and without log nodes. The consumers read from the follower that serves the shop workload. No request failed, and steal time was under 0.1%.

```sh
bench/run.py feed --data-mib 4096 --memory-mib 1024 --cache-warmup-seconds 12 --seconds 8 --warmup-seconds 2
```

| Consumers | Read p99, ms | Relative to the same run without consumers; the target is 1.2 | Rows delivered a second |
| --- | --- | --- | --- |
| None | 0.40 to 0.43 | | |
| One that catches up | 0.50 to 0.52 | **1.21 to 1.29** | 120,000, or 12 times the write rate; the target is 10 |
| 1,000 that wait on idle prefixes | 0.37 to 0.39 | 0.90 to 0.98 | |
| 1,000 that follow a merchant each | 0.39 to 0.42 | 0.96 to 1.02 | 5,300 to 5,600 |

The consumer that catches up reads the first phase's log repeatedly. One that is a day behind has not been measured. The phase without consumers ran first and had
[more device reads](change-feed.md#the-readers-latency), so the ratios may be too low.

## The database on SSD

### Capacity

Capacity is the highest rate at which the median second's p99 is under 5 ms. The target is that of a null server that reads 4 KiB for half of
its lookups, with at most 0.5 device reads per read, or 0.75 if the data is 64 times the memory.

```sh
bench/run.py capacity --aging-seconds 480 --cache-warmup-seconds 60 --seconds 4 --fstore old=PATH new=PATH
```

The three servers ran alternately. Each cell has every round, in thousands of reads/s.

| Machine | Rows | 0.3.0 | 0.2.0 | Null server | Device reads per read | On 0.2.0 |
| --- | --- | --- | --- | --- | --- | --- |
| Large | JSON | 128, 128, 135 | 50, 47, 43 | 184, 175, 203 | 0.47 to 0.50 | 0.84 to 0.86 |
| Large | 64 GiB of JSON, after 2 minutes of writes | 74, 81, 95 | | 152, 168, 206 | 0.72 to 0.73 | |
| Small | 6 GiB of JSON behind 512 MiB, with UUID keys | 95, 90, 74 | 30, 33, 31 | 110, 105, 100 | 0.49 to **0.53** | 0.86 to 0.87 |
| Small | The same with decimal keys; the hot set moves every 10 s | 60, 67, 81 | 34, 30, 27 | 105, 81, 100 | 0.49 to **0.51** | 0.79 to 0.91 |
| Small | 4 GiB of random bytes, behind 384 MiB | 54, 73, 70 | 30, 33, 40 | 70, 77, 110 | **0.66 to 0.69** | 0.87 to 0.89 |

By the large machine's medians, that is 2.7 times the capacity of 0.2.0, and **70% of the null server's**. Its data had the writes of **8 minutes**,
while the target asks for 15. With 64 GiB it has **48%**, against a target of 60%.
The small machines had 8,000 tables and 30 s of writes, and their generator limits the null server to about 110,000 reads/s.
The [journal](miss-cpu.md) accounts for the CPU time of a read.

### Latency and CPU time

On a small machine, `bench/run.py ssd` ran three alternating rounds of the phase `shop` for 30 s, with `--cache-warmup-seconds 20`, and of the phase
`saturated` for 8 s, with `--data-mib 6144`. No read failed or reached the store. The target is a p99 of 1 ms or twice the null server's.

| | 0.3.0 | 0.2.0 | Null server | Kvrocks 2.14 |
| --- | --- | --- | --- | --- |
| p99 at 40,000 reads/s, ms | **1.01, 1.6, 1.7** | 74, 1,267, 2,517 | 0.36, 0.33, 0.73 | |
| The same near adoptions | 0.99, **2.1, 2.3** | 83, 1,401, 2,634 | | |
| Steal time, % | 0.4, 1.1, 1.1 | 0.1, 0.3, 0.6 | 0, 0, 0.3 | |
| Thousand gets/s per core | 38, 40, 51 | | 41, 44, 55 | 16, 16, 16 |

### Thirty minutes

`bench/run.py steady` ran once for each row, on a small machine. The target is a p99 of 1 ms or twice the null server's, and always under 5 ms.

| Load | p99 of each minute, ms | Minutes within 1 ms | Failed reads | Device reads per read | Null server's p99 before; after |
| --- | --- | --- | --- | --- | --- |
| 40,000 reads/s | 0.60 to 4.1 | **15** | None | 0.43 to 0.49 | 0.40; 0.32 |
| The same; the hot set moves every 2 minutes | 0.52 to 1.3 for 19 minutes, then 3.1 to **failed** | **17** | **0.18%** | 0.30 to 0.50 | 0.25; 13 |
| That again on another machine, for 24 minutes | 0.41 to 2.8 | **16** | None | 0.30 to 0.47 | 0.27; 0.47 |
| 20,000 reads/s, uniform keys | 0.43 to 2.8 | **19** | None | 0.97 to 1.23 | 2.6; 0.27 |

No read reached the store, and no follower was more than one checkpoint behind. In the first two runs, every minute above 1 ms had over 0.5% steal time. The second
had 4 to 29% from minute 20 on; **six of those minutes exceeded 5 ms**, and the two overloads in them [began with a move](memory-tiers.md#thirty-minutes).

In the first run's last five minutes the follower wrote 3.9 bytes to its disk per log byte, and the primary **5.1** to the store (**5.5** with uniform keys), against a target
of 5. The disk cache took 1.57 bytes per live byte. Resident memory stayed at 1,194 to 1,224 MiB.

### A terabyte

`bench/run.py steady --value-format padded --data-mib 1000000 --memory-mib 16384 --disk-mib 70000 --seconds 180 --interval-seconds 30` starts with an
empty memory. Each row is an interval of one run, and no read failed in any. Padded rows have a real index, but no realistic hit rate.

| Machine | Rows; memory | Seconds | p99, ms | Device reads per read | Background cores | p99 of adoption's first phase |
| --- | --- | --- | --- | --- | --- | --- |
| Large | 12 GiB; 1 GiB | 30 to 60 | 0.34 | 0.29 | 0.16 | 0.36 s |
| Large | 1 TB; 16 GiB | 0 to 30 | **1.6** | 1.3 | **0.47** | **0.48 s** |
| Large | 1 TB; 16 GiB, 30% full | 150 to 180 | 0.55 | 0.75 | **0.26** | **0.50 s** |
| Small | 12 GiB; 1 GiB | 60 to 90 | 0.52 | 0.22 | 0.16 | 0.42 s |
| Small | 195 GiB; 3.1 GiB, full | 270 to 300 | 0.52 | 0.49 | 0.17 | **0.54 s** |

The large machine's null server had a p99 of 0.24 ms. The target for the last two measures is 1.2 times that at 12 GiB. Filling free memory takes about 0.1 background
cores. Most of the first phase is pauses, and its warming [ends after 0.75 s](../docs/caching.md#warm-handover) at any size.

### Restarts

`bench/run.py restart --aging-seconds 30 --cache-warmup-seconds 45 --seconds 8` kills a follower under full load, and keeps its disk. It listens again after 0.03 s.
The target is no failed read, and a p99 under 5 ms from 2 s after the start. Each cell has every run on the large machine; the first two rows alternated.

| Version | Rows; memory | Failed reads once it listens | p99 under 5 ms after |
| --- | --- | --- | --- |
| 0.3.0 | 12 GiB; 1 GiB | None | 2, 2 and 1 s |
| 0.2.0 | 12 GiB; 1 GiB | None | Over 8, 4 and 5 s |
| 0.3.0 | 1 TB, padded; 16 GiB, after 60 s of load | **19,624 and 15,647** | **7 and 6 s** |

The margin is small: on a small machine with much steal time, a follower had **not caught up after 5 s**, and refused reads in two of four runs.

## Four terabytes

With version 0.5.0, `bench/run.py large` served 4 TB of JSON rows in 16,000 tables from SeaweedFS, with eight followers, eight routers and three log nodes. The 242 virtual machines had small disks, so 110 cache-only nodes
held the one cached copy. Their network carried at most a third of the 320,000 reads/s, **so these runs had 40,000 in all,** beside 10,000 writes/s. Each figure is of one run, without a history.

| Measure | Result |
| --- | --- |
| Import; fill of all disks | 9.5 minutes; 4.6 minutes |
| Read median; p99 of the median second | 10 ms; 115 ms. The bare network's p99 was 14 to 36 ms for each of the two hops. |
| Failed reads in the 270 s after the whole fleet restarted | 1 of 10.8 million |
| Wrong answers | None among 15.2 million |
| Time until the followers were ready | 3.5 to 4.7 minutes, mostly for loading the index from their peers |
| Lag | At most 4 checkpoints |
| A power loss of the primary | A new one after 6.7 s. 55,000 reads and 78,000 writes failed. |
| Offered 320,000 reads/s | 112,000 were answered, with a median of 1.5 s |

The [journal](large-database.md) also has a run of 30 minutes with five faults, from before the fixes that it led to.

## A fleet

`bench/run.py fleet machine` ran the store, the primary and eight followers on ten small machines, once for each row. Each follower's generator shares its
machine, and checks only the shape of replies; another one checks 200 reads/s per follower completely. A p99 is that of the median second, in ms.

| Fault of one follower, at 40,000 reads/s each | Others' p99; worst second, with two copies | The bare network | With full copies | The bare network |
| --- | --- | --- | --- | --- |
| None | 46; 252 | 20; 87 | 7.0; 132 | 11; 73 |
| Killed | 37; 129 | 16; 203 | | |
| Runs for 2 ms in 20 | 46; 175 | 15; 102 | | |
| Restarted with an empty disk | 47; 201 | 19; 202 | 5.1; 54 | 11; 213 |

In these phases no read of the others failed or reached the store, and they were at most 2 checkpoints behind. The
[journal](fleet-benchmark.md#with-fewer-messages) has every phase, and [slow disks and links](fleet-benchmark.md#with-holdings),
which have no current figures. The last four rows below ran on one small machine.

| Scenario | Result |
| --- | --- |
| The follower that restarts empty at 40,000 reads/s, four runs | **It refuses 51,000 to 83,000 reads, and is slow for 8 to 10 s** |
| A rolling restart at 40,000 reads/s, with 5 s per follower, two runs each | With full copies no read failed on a listening follower. With two, **59,425** and none. |
| One follower paused at 40,000 reads/s, two runs each | No read of the others failed. With two copies, **0.17 to 0.23%** reached the store. |
| 32 empty followers on the busy large machine, with 3 GiB of rows and 200 reads/s each | No write failed. Their p99 rose 1.28 times in the median second, and **4.2** in the worst. The store sent each pack 1.09 times. |
| An empty restart at 20,000 reads/s and 2,000 writes/s, twice | No read failed once it listened. From its second second the p99 was at most 2.5 ms, about that without a disk. |
| Four followers with two copies at 5,000 reads/s, three runs | p99 of 3.7 to 5.5 ms, against 2.9 to 3.4 with full copies and 1.4 to 2.3 for a null server. With one killed, paused or slow, 2.1 to 5.1 ms, and no read of the others failed. |
| Eight followers lose every disk, at 2,000 reads/s each and 2,000 writes/s | Writes kept their latency. The refill took 30 s at 85% of the store's bandwidth, and the store sent each pack 1.08 times. |
| 150 cache-only nodes | Each takes 2% of a core. No read failed or reached the store while one was killed or paused. |

## The router

`bench/run.py router-faults --separate-device --seconds 3` gives the worst second's p99 in ms, in three runs. No read through the router failed. The
[journal](router-latency.md) has the other commands.

| Fault of one follower | Large machine, 4 followers, 48,000 reads/s in all | Small machine, 2 followers, 12,000 | There, direct connections | There, HAProxy |
| --- | --- | --- | --- | --- |
| None | 0.8, 0.9, **6.6** | 1.4, 1.2, 1.2 | 1.9 to 2.5 | 1.4 to 2.5 |
| Killed | 0.7, **6.2**, 1.7 | 0.7, 0.9, 1.6 | 18,800 reads fail | 800 fail |
| Paused | **5.3, 9.4, 8.1** | 1.0, 3.3, 1.3 | 3,100 | 2,300 fail |
| Cut off | 0.7, 0.9, **7.3** | 0.8, 1.0, 0.9 | 3,000 | 3,000 |
| Slow | 1.3, 2.0, 1.3 | 1.4, 1.5, 1.4 | 4.4 to 8.0 | 2.8 to 3.5 |
| Stopped for 20 ms in every 40 | 0.9, 1.7, 1.0 | 1.3, 1.3, 1.4 | 23 | 23 |
| Restarted with an empty disk | **26, 134, 49** | 2.1, 2.1, **5.6** | 1,000 fail | 1,300 fail |
| Rolling restart | 1.0, 2.7, **21** | 1.5, 3.2, 2.4 | 4,900 fail | 1,100 fail |

The machines had 6 and 3 GiB of rows, and the small one 1,500 writes/s and a null server's p99 of at most 0.3 ms. The large one's third run had up to 6.5% steal time.
Its followers share one device, which does not carry 80,000 reads/s through a fault: **the empty follower then caused a backlog of 3 s, and reads failed**.

`bench/run.py fleet --path` ran eight followers on separate small machines, at 10,000 reads/s each. Each figure is the worst of three runs:

| | No fault | Killed | Paused | Cut off | Slow | Empty | Rolling restart |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Failed reads, router | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| HAProxy | 0 | 155 | 17,971 | 18,064 | 12,458 | 0 | 4,723 |
| Direct, from the follower's own machine | 0 | 101,182 | 51,414 | | 2,199 | 10,794 | 83,476 |
| Worst second's p99 through a router, ms | 83 | 184 | 98 | 70 | 77 | 238 | 210 |
| Of the bare network | 187 | 187 | 135 | 123 | 154 | 163 | 292 |

At 30,000 reads/s each, that virtual network saturated the CPUs, and **0.03% of the reads failed** in one run.

| Measure | Result |
| --- | --- |
| Slowest write when the primary is killed; paused. Small machine. | 2.0 s; 2.5 s |
| Requests added at three times the fleet's capacity; normal latency afterward | 4.1 to 4.5%; after **3.6 s** |
| Device reads saved by [affinity](router-affinity.md), with eight followers on a small machine, while 0.4.0 still divided pipelines among nodes | 56% |

The figures above are those of 0.4.0 and earlier. The next ones are of 0.5.0, on an idle machine with 32 cores of an AMD EPYC. Each is from one or two runs of 3 to 15 s, so they are rough.

| `router-cost`: one CPU, 1,000 connections | Router | HAProxy | Router of 0.4.0 |
| --- | --- | --- | --- |
| Reads/s without pipelines | 37,400; 46,800 | 20,500; 24,000 | 22,800 |
| With pipelines of 16 | 361,000; 460,000 | 257,000; 388,000 | 266,000 |
| p99 at 20,000 reads/s, in ms; directly 0.23 | 1.2; 0.52 | 8.9; 2.2 | 8.9 |
| Connections to nodes | 23 | 1,000 | 1,060 |

| Scenario of `bench/run.py` | Result |
| --- | --- |
| `router-faults --separate-device --data-mib 2048` | No read failed. The worst second's p99 was 1.9 ms (paused), 3.2 (cut off), **6.1** (slow), **5.8** (killed) and 2.2 (empty), on a contended host. 0.4.0 had 0.9, **19**, 1.7, 1.1 and **19** on a quiet one. |
| `peak --cached`, 87,000 reads/s and 15,000 writes/s | p99 of 1.9 to 3.4 ms, and 1.1 directly. With `--step-factor 8`, the worst second had 2.3. |
| `peak-faults --cached`, at the same total rates | No read failed. The worst second had 2.5 ms when a follower was paused or killed, and **570** when the primary was killed. A tenth of the reads use `LATEST`, and wait for the failover. |
| `router-hot-table` | Six followers served 105,000 reads/s of one table, and the busiest had 1.05 times the mean load. Direct connections got 57,000. |
| `router-half-fleet` | The two survivors and the primary served 110% of the survivors' capacity, but **with a p99 of 90 to 143 ms**, and refusals took **up to 158 ms**. The first second after the loss had 375 ms. |
| `router-logins --paths router` | With 2,000 users, 20,000 reads/s and 20,000 new connections a second, the p99 was 4.7 ms. Eight threads had 72 connections to nodes. |
| `router-logins`, with TLS | The p99 on open connections was 0.7 ms. **4,000 new connections a second were too many**, because a handshake took about 4 ms of CPU time, as in `openssl s_server`. |

## Overload

`bench/run.py overload --data-mib 3072 --memory-mib 384 --latency-profile s3-throttled --rounds 3 --seconds 10 --cache-warmup-seconds 10` has one tenant flood a
follower on a small machine, in alternating runs. No other tenant's read or write failed on 0.3.0. With `--warmup-seconds 3 --bench-option read-rate=8000 write-rate=1000`:

| Flood | Others' read p99, ms | On 0.2.0 |
| --- | --- | --- |
| None | 0.6 to 2.2 | 0.5 to 0.9 |
| Twice all reads and five times all writes | 0.5 to **1.3** | 0.6 to 2.4 |
| Cached gets | 0.7 to 1.2 | 6 to 13 |
| Values of 16 MiB | 2.5 to 3.1 | 100 to 263 |
| New connections | 0.5 to 0.8 | 0.6 to 2.7 |
| Scattered writes | 0.7 to 3.6 | 1.1 to 591 |
| Schema changes | 0.6 to 1.2 | 0.7 to 4.4 |

That machine cannot offer three times the capacity of four threads, so these have `--threads 1 --warmup-seconds 7` and `read-rate=4000`. The targets are
80% of the closed-loop capacity, and refusals within 50 ms.

| Flood at 3 times the capacity | Others' read p99, ms | On 0.2.0 | Served | Refusal p99, ms |
| --- | --- | --- | --- | --- |
| Gets from SSD | 1.1 to 1.7 | 76 to 88 | 211 to 213% | 33 to 36 |
| Scans from SSD | 1.5 to 1.6 | 66 to 102 | 83 to 115% | 25 to 29 |
| Cached scans | 0.7 to 1.1 | Timeouts | **68** to 89% | 30 to **60** |
| Store misses | 0.4 to 0.7 | 11 to 17 | 193 to 202% | **71** |
| The shop mix, with all tenants on the same connections | **20, 22 and 1,762** for all answers | 5,000 | 198 to 219% | 19 to 24 |

With `sessions=63`, the last row had a p99 of **42 to 1,560 ms** for answers and 48 to **1,577 ms** for failures, and some connections timed out in two of three
runs. A flood of scans gets a quarter to a half fewer answers than on 0.2.0, where they were late.

`--phases pauses --cache-warmup-seconds 27` stops the follower for 0.3 s or 1 s every 3 s at 40,000 reads/s. No read failed in three runs.

`bench/measure_write_isolation.py --duration 6` gives the slowest write of another tenant, of up to 512 KiB, in three alternating runs on a small machine:

| Load | Other writes | On 0.2.0 |
| --- | --- | --- |
| A transaction of a million rows | **1.0 to 1.4 s**; **up to 3** reads with `MAXSTALE 1000 WAIT 0` are refused | 4.6 to 5.2 s; 63 to 75 |
| A flood of 16 MiB values | 0.4 to 0.6 s | 1.0 to 8.7 s |
| A flood of scattered writes or schema changes | 0.3 s | 0.3 to 0.6 s |

200 clients that decrement one row with `ROW.INCRBY` reach 2,489 to 2,574 a second.

## History and restore

`bench/restore.py`, on a busy 32-CPU AMD EPYC machine with the `s3` profile: an hour of history at
10,000 JSON rows a second, and three restores each while the writes go on. The tool used at most 623 MiB.

| Restore | Time |
| --- | --- |
| A merchant of 1 GiB, from the oldest position | 4.4 to 5.2 s |
| The same, grown by a fifth, from the position furthest from a kept checkpoint: 3 million records are replayed | 9.4 to 11.2 s |
| The furthest position in a window of 24 hours, with an hour of log | About a minute, extrapolated from a replay at 420 MiB/s |

| Cost in the store | A window of an hour | Of a day, extrapolated |
| --- | --- | --- |
| Log | 21 GB in 284,000 objects | 0.5 TB in 6.8 million |
| Packs of kept checkpoints | 40 GB for 12, of a database that grew to 8.4 GB | About 50 copies of a small database. For a large one, 1.3 TB at the last measured rate, and at most the 2.3 TB that checkpoints write |

During repeated restores, a follower at 20,000 reads/s had a p99 of 2.3 to 3.6 ms in the median second, 1.3 to 1.5 times its usual one, and failed no read. Its worst second
had 3.5 to 12.8 ms, against 3.8 to 10.3 ms. Those are three runs with `--window-seconds 40 --read-rate 20000 --rounds 1`, on an 8-CPU virtual machine that also ran the tool, the store and the primary.

## Copies and purges

`bench/run.py backup --data-mib 6144 --cache-warmup-seconds 30`, on one 8-core AMD EPYC virtual machine. The follower has four CPUs and 512 MiB, and gets
40,000 reads/s. These are measurements of 30 s from three rounds, without a null server. No read failed.

| Beside the reads | Measurements | Read p99, ms | The same with under 1% steal time |
| --- | --- | --- | --- |
| Nothing | 3 | 1.04 to 2.10 | 1.04 |
| A full copy | 4 | 1.06 to 4.26 | 1.06 to 1.12 |
| A purge of all tables | 7 | 0.82 to 2.46 | 0.82 to 1.08 |

The tools, the stores and the primary shared two CPUs, so the copies ran at 70 to 80 MiB/s, and a purge of 3 GiB took four minutes, which is below the
default `--rate`. With the machine otherwise idle, a copy between two stores with profile `s3` runs at 355 to 421 MiB/s, and at 497 MiB/s with `--parallel 64`.

## A standby

`bench/run.py standby --latency-profile s3 --seconds 25 --rounds 1` writes 10,000 rows a second with 70 ms between the stores. It then kills the [copier](../docs/standby.md), and starts a new
primary on the standby. Each row is one run with 128 MiB of data. All processes shared four CPUs of an AMD EPYC virtual machine that other work had overloaded, so the times are only rough.

| `--log-nodes` | `--copier-site` | Highest lag | Writes lost | Writes resume after |
| --- | --- | --- | --- | --- |
| 3 | `standby` | 1.0 s | 0.5 s | 2.6 s |
| 3 | `source` | 0.8 s | 0.3 s | 3.6 s |
| 0 | `standby` | 1.7 s | 0.4 s | 4.1 s |
| 0 | `source` | 1.1 s | 0.0 s | 5.2 s |

The loss is measured with one sequential writer, so its resolution is one commit. The last column does not include the time to detect the loss, or to move the clients. A standby of a large database has not been measured.

## Cached reads

### Peers

`bench/peers/run.sh --data-size-mib 1024 --sample-checks --throughput-seconds 2` ran on the large machine.
[Benchmarking](../docs/benchmarking.md#comparing-with-other-systems) has each system's setup. Medians and ranges of three rounds, in thousands of gets/s:

| | 0.3.0 | 0.2.0 | 0.1.0 | Valkey 9.1 replica | Null server | Target |
| --- | --- | --- | --- | --- | --- | --- |
| Unpipelined, 4 cores | 250 (233 to 272) | 236 (232 to 267) | 239 (216 to 249) | 209 (190 to 217) | 241 (235 to 346) | 90% of the null server |
| Pipeline 16, 4 cores | **1,781** (1,625 to 2,217) | 1,833 (1,551 to 2,001) | 1,866 (1,601 to 1,952) | 485 (443 to 500) | 3,585 (3,214 to 4,750) | 4.5 times Valkey |
| Pipeline 16, 1 core | **377** (370 to 408) | 390 (376 to 400) | 392 (383 to 407) | 256 (237 to 279) | 698 (639 to 719) | 2 times Valkey |

The first row's medians meet the target only because the machine's speed varied: the best rounds give **79%**.

### Tables without expiry

The target is that expiry does not slow tables that do not use it. Version 0.5.0 and commit a8cbd76d, which precedes expiry, ran in three alternating rounds of 5 s on the large machine.
The follower had two CPUs, and steal time was at most 0.13%. The difference includes every other change since that commit.

```sh
bench/run.py cached --systems fstore --fstore old=PATH new=PATH --followers 1 --data-mib 512 --seconds 5 --warmup-seconds 1 \
  --phases gets-without-writes shop --bench-option pipeline=16 spin=0 scan-percent=100 mget-percent=0 maxstale-percent=0 \
  write-rate=0 schema-change-rate=0
```

| Thousands a second, in pipelines of 16 | 0.5.0 | Before expiry | Change of the median |
| --- | --- | --- | --- |
| Gets | 1,089 to 1,101 | 1,113 to 1,156 | **-4.6%** |
| Scans of 20 rows | 193 to 194 | 197 to 207 | **-3.3%** |

### Each command

`bench/time_commands.py --case-duration 0.25` sends one request at a time from Python, on a small machine. Each figure is the median of one run; scanned
rows have 300 bytes. A `PING` takes 45 µs.

| Read | µs | Read | µs |
| --- | --- | --- | --- |
| `ROW.GET`, 1,000 B | 48 | `ROW.SCAN`, 100 rows; `REV` | 54; 55 |
| `ROW.GET`, 100,000 B | 114 | `ROW.SCAN`, 10,000 rows; `REV` | 3,808; 3,502 |
| `ROW.GET`, 1 MiB | 950 | `ROW.SCAN` past 100,000 deleted rows, after; before a checkpoint | 44; 5,454 |
| `ROW.MGET`, 10 keys; 100 keys | 48; 105 | `TABLE.LIST`, 100 names; 16,000 names | 44; 1,051 |
| `ROW.GET AFTER`, right after the write | 481 | Connect, then `ROW.GET AFTER` | 272 |
| `ROW.GET LATEST` | 17,870 | Connect, then `ROW.GET` | 27,624 |
| `SNAPSHOT.BEGIN`, a get, `SNAPSHOT.END` | 58 | `INFO` | 369 |

`LATEST` and a connection's first read without `AFTER` take one GET of the store, because nodes never compare clocks. A scan steps over deletions that are
not yet merged into the base.

`bench/time_disk_reads.py` draws random keys, and sends each read to a follower that has the rows in memory and to one that has them on its disk. The
followers sleep between requests, which adds 0.1 to 0.2 ms. Medians of one run on the same machine, with incompressible rows:

| Read | From memory, µs | From the disk, µs | Device KiB |
| --- | --- | --- | --- |
| `ROW.GET`, absent; 300 B | 124; 266 | 191; 431 | 8; 8 |
| `ROW.GET`, 100,000 B; 1 MiB | 185; 827 | 398; 1,742 | 98; 960 |
| `ROW.MGET`, 10; 100; 1,000 keys | 189; 499; 1,781 | 573; 3,348; 29,908 | 82; 798; 7,810 |
| `ROW.SCAN`, 1; 100; 10,000 rows | 194; 214; 3,724 | 381; 397; 7,278 | 8; 37; 2,958 |
| The same with `REV` | 164; 259; 3,729 | 309; 557; 7,940 | 7; 34; 2,942 |
| `KEYSONLY`, 10,000 rows | 1,387 | 5,116 | 2,910 |

### Table count

`bench/measure_scale.py run --duration 12` has one follower with 1 GiB of cached rows, on a small machine. One run each:

| Tables | 1,000 | 16,000 | 160,000 | 1,000,000 |
| --- | --- | --- | --- | --- |
| Read p99, ms | 0.15 | 0.19 | 0.20 | 0.17 |
| Longest of 12 locked steps of adoption, µs | 4 | 5 | 5 | **253** |
| Adoption's first phase, with its pauses, ms | 200 | 360 | 420 | 430 |
| Follower killed to serving, s | 0.21 | 0.21 | 0.39 | 2.0 |
| Idle follower without pages, MiB | 63 | 81 | 198 | 382 |

The read p99 is 0.99 ms when every table changes in each checkpoint, 0.29 ms with 1,000 schema changes/s, and 0.68 ms with 10,000 sessions. At 50,000 writes/s,
no write fails if the primary, the store and the writer have four CPUs together, and **30% fail** with two.

## Data beyond memory

### Hit rate

`bench/cold_cache.py hit-rate --data-mib 1024 --read-rate 10000 --warmup-s 5 --duration-s 10 --memory-percents 50 100 150` has one follower without a
disk cache, on a small machine.

| Hit rate | p99 on `page-server` | On `s3-express` | On `s3` |
| --- | --- | --- | --- |
| 72% | 3.3 ms | 17 ms | 64 ms |
| 87 to 89% | 2.8 ms | 13 ms | 53 ms |
| 100% | 0.34 ms | 0.37 ms | 0.34 ms |
