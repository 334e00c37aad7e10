# Measurements of version 0.5.0

These are the runs behind [the manual's figures](../docs/performance.md). All ran on a virtual machine with 32 AMD EPYC vCPUs, 128 GiB and one virtual disk, on a shared host. Each command is
`bench/run.py` with `--rounds 1 --directory /var/tmp --store-directory /dev/shm`. No answer was wrong.

## Long runs

Until these runs, no write rate had been measured for more than four minutes, and capacity and restarts not at all since 0.3.0. They are single runs of commit ccedb020, which precedes the last speed changes and the new compiler profile.

### Scattered writes

`reads-during-writes --seconds 540 --read-only-seconds 40 --disk-mib 26000`: 50,000 rows/s on 64 JSON tables of 250 MB, beside 40,000 reads/s. It had 29 of the CPUs. The other three aged the database of the
next section, in memory, so the machine was not idle. No read or write failed.

| Seconds | Rows/s | Write p99, ms | Read p99, ms | Device reads per read | Bytes per log byte: store; SSD | Unmerged; backlog, MB | Primary's cores: control; checkpoint; compaction; store client | Steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0 | | 0.89 | 0.50 | | | | 0.5 |
| 0 to 90 | 50,012 | 16 | 2.6 | 0.52 | 3.3; 2.3 | 1,513; 0 | 0.62; 0.07; 0.38; 0.08 | 4.2 |
| To 180 | 50,030 | 12 | 1.9 | 0.52 | 4.0; 3.0 | 2,022; 0 | 0.64; 0.14; 0.51; 0.12 | 1.6 |
| To 270 | 49,999 | 12 | 2.2 | 0.52 | 4.4; 3.3 | 2,027; 0 | 0.64; 0.19; 0.60; 0.14 | 2.7 |
| To 360 | 49,960 | 17 | 2.9 | 0.52 | 4.3; 3.3 | 2,131; 0 | 0.64; 0.24; 0.60; 0.17 | 3.7 |
| To 450 | 49,991 | 16 | 2.3 | 0.51 | 4.4; 3.4 | 2,033; 0 | 0.67; 0.31; 0.65; 0.21 | 2.6 |
| To 540 | 49,984 | 16 | 3.0 | 0.51 | 4.5; 3.5 | 1,931; 34 | 0.64; 0.25; 0.69; 0.19 | 3.6 |
| After | 0 | | 0.56 | 0.41 | | | | 0.04 |

The rate is sustained: the unmerged bytes stop growing after three minutes, with one checkpoint a second. The write median was 3.5 ms. The read p99 of the whole run was **2.5 ms**, against a target of 2, and that of the worst
second 51 ms. It follows the steal time from row to row, so this run does not show what a quiet host would give. The flight recorder attributed eight slow seconds to fills. The checkpoint thread's work grew fourfold before it fell.

### The shop's writes

`write-rate --systems fstore --seconds 240 --disk-mib 26000` offered 150,000 rows/s. Steal time was 0.3%.

| Seconds | Rows/s | Failed | Write p99, ms | Checkpoints/s | Unmerged; backlog, MB | Primary's cores: control; flush; checkpoint; compaction |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 40 | 149,968 | 0 | 102 | 0.95 | 148; 1 | 0.94; 0.88; 0.45; 0.22 |
| To 80 | 148,304 | 0 | 596 | 0.85 | 325; 6 | 0.97; 0.86; 0.59; 0.58 |
| To 120 | 140,696 | 242,066 | Failed | 0.75 | 396; 3 | 0.99; 0.88; 0.59; 0.63 |
| To 160 | 153,399 | 54,305 | 1,703 | 0.75 | 592; 6 | 0.98; 0.97; 0.56; 0.60 |
| To 200 | 147,768 | 0 | 646 | 0.80 | 628; 1 | 0.98; 0.97; 0.57; 0.61 |
| To 240 | 147,711 | 32,890 | 1,418 | 0.78 | 731; 1 | 0.99; 0.97; 0.57; 0.61 |

**This rate is not sustained,** although a run of 24 s had accepted it with a p99 of 38 ms. The merges keep up, and the unmerged bytes grow with the appended tables. The control thread is saturated, so 0.9% of the writes failed,
and the median was 192 ms. The store got 2.8 bytes per log byte, and the follower's disk 1.7.

### Capacity and restarts

The database of 12 GiB first got 15,000 shop writes/s for 10 minutes, which are as many as the workload sends in 15. There were no log nodes.

`capacity --cache-warmup-seconds 30 --seconds 4 --warmup-seconds 2 --first-rate 80000`, in the order of the steps:

| Server | Thousand reads/s: the median second's p99 in ms | Device reads per read |
| --- | --- | --- |
| fstore | 80: 5.01; 53: 0.91; 65: 1.3; 72: 1.4; 76: 1.8 | 0.58, falling to 0.52 |
| Null server | 80: 0.60; 120: 0.90; 180: 16; 147: 4.2; 163: 22; 155: 3.5 | 0.78 |

That is **49%** of the null server's capacity. The first step had the coldest memory, missed the limit by 0.01 ms, and capped the search, so the figure is a lower bound. Start the search below the expected capacity.

| `restart`, at 40,000 reads/s | Failed reads once it listens | p99 of each second from the start, ms |
| --- | --- | --- |
| With its disk | 0 | Not yet listening, 851, 384, 1.1, 1.0, 1.1 |
| `--empty-disk` | **236,082** | 1,900 or more for 11 s, then 104 |
| A terabyte, with its disk | 0 | Not yet listening, 1,401, 1,585, 1,694, 1,770, 1,611, 2.1, 2.1 |

These clients connect directly and ignore `/readyz`.

### A terabyte

`steady --value-format padded --data-mib 1000000 --memory-mib 16393 --disk-mib 72000 --seconds 60 --interval-seconds 30`. The packs take 52 GB, and the machine's disk has 79. The import took 55 s, and the fill 108 s.
Padded rows have a real index, but no realistic hit rate. The load began 5 s before the measurement, on a memory that had seen no read. Steal time was 0.1%.

| Seconds | Median; p99, ms | Near adoptions | Device reads per read | Background cores | p99 of adoption's first phase, ms | Resident MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0 to 30 | 0.34; **29** | 2.6 | 1.29 | 0.57 | 480 | 2,466 |
| 30 to 60 | 0.21; 1.14 | 1.1 | 0.97 | 0.43 | 556 | 3,243 |

The whole minute had a p99 of 2.5 ms, a worst second of 931 ms and **73 failed reads**, all in the first half. The flight recorder attributed two slow seconds to the device. At 12 GiB the background took 0.36 cores and the first phase 597 ms,
but at 76,000 reads/s, so the two are not comparable.

## The final commit

These runs are of commit 027d0f8e, with the compiler profile of 81fe56d3. Version 0.4.0 is commit b3c4af91, driven by the same generator. Unlike in the long runs, the primary has its default `--busy-poll`.

### Reads from SSD

`capacity --systems null fstore --fstore old=PATH new=PATH --keep-data --disk-mib 16000 --rounds 3 --seconds 30 --step-seconds 3 --cache-warmup-seconds 10 --warmup-seconds 1`, without log nodes. Each database first got
30,000 writes/s for 20 s, and kept the writes of earlier rounds. Latencies are in ms. No read failed at 40,000 reads/s.

| Round | Server | Median | p99 | p99.9 | Worst second | Near adoptions | Device reads per read | Cores | Steal, % | Later steps, in thousand reads/s: the median second's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Null | 0.082 | 0.26 | 0.37 | 0.28 | | 0.78 | 3.7 | 0.03 | 60: 0.31; 90: 0.43; 135: 1.1; 203: 422; 165: 2.3; 183: 12; 174: 47 |
| 1 | 0.4.0 | 0.130 | 0.77 | 1.27 | 1.33 | 0.76 | 0.58 | 2.6 | 0.08 | 60: 1.2; 90: 4.5; 135: 144; 110: 23; 100: 2.3; 105: 2.6 |
| 1 | 0.5.0 | 0.101 | 0.58 | 1.03 | 0.84 | 0.58 | 0.59 | 3.3 | 0.14 | 60: 0.76; 90: 1.3; 135: 116; 110: 8.3; 100: 1.7; 105: 4.0 |
| 2 | Null | 0.093 | 1.75 | 3.49 | 3.08 | | 0.78 | 3.6 | 1.97 | 60: 1.4; 90: 2.4; 135: 1.3; 203: 531; 165: 2.1; 183: 69; 174: 36 |
| 2 | 0.4.0 | 0.132 | 0.83 | 1.48 | 0.98 | 0.81 | 0.55 | 2.7 | 0.07 | 60: 1.1; 90: 9.0; 73: 1.6; 81: 1.6; 86: 2.1 |
| 2 | 0.5.0 | 0.103 | 0.71 | 1.61 | 1.38 | 0.81 | 0.54 | 3.3 | 0.33 | 60: 0.69; 90: 1.2; 135: 367; 110: 8.9; 100: 1.1; 105: 1.8 |
| 3 | Null | 0.078 | 0.25 | 0.39 | 0.32 | | 0.77 | 3.7 | 0.03 | 60: 0.25; 90: 0.37; 135: 0.75; 203: 350; 165: 3.3; 183: 189; 174: 344 |
| 3 | 0.4.0 | 0.128 | 0.81 | 1.33 | 0.97 | 0.84 | 0.56 | 2.6 | 0.08 | 60: 0.74; 90: 1.4; 135: 50; 110: 7.2; 100: 16; 95: 5.6 |
| 3 | 0.5.0 | 0.086 | 0.47 | 0.78 | 0.56 | 0.47 | 0.56 | 3.3 | 0.01 | 60: 0.46; 90: 0.72; 135: 8.6; 110: 2.1; 122: 7.5; 116: 11 |
| | 0.5.0 with `tenant-depth=2` | 0.094 | 0.53 | 0.88 | 0.64 | 0.54 | 0.58 | 3.1 | 0.02 | |

The capacity of 76,000 in the long runs looked like a regression against the 128,000 of 0.3.0. Side by side, 0.5.0 is never below 0.4.0. That database had more writes, and its search began too high; which of the two matters was not separated.

### The peak

`peak --keep-data --disk-mib 16000 --warmup-seconds 10 --bench-option read-rate=30000`, on those databases, in this order. With the reads of new connections and of `ROW.CAS`, the two followers get 69,000 reads/s.
A p99 of 5,000 or 10,000 ms stands for failed requests. The steal time is that of the first follower's CPUs.

| Server | Reads/s | Median; p99; worst second | Failed reads | Cached median: `LATEST`; first | Writes/s | Write median; p99 | Failed writes | Device reads per read | Send delay p99 | Steal, % | Slow seconds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Direct | 68,993 | 0.71; 11.7; 478 | 0 | 1.11; 1.82 | 50,029 | 8.4; 40 | 0 | 0.82 | 1.2 | 3.3 | Fills 10, load 8, device 2 |
| Router | 68,990 | 1.38; 32.8; 5,000 | 1,476 | 1.77; 3.29 | 49,985 | 11; 189 | 107 | 0.87 | 1.0 | 0.4 | Fills 30, device 9 |
| 0.4.0 | 68,967 | 0.89; 133; 171 | 0 | 28; 106 | 49,967 | 115; 202 | 0 | 0.83 | 0.3 | 0.2 | |
| Direct | 68,982 | 0.52; 14.0; 18 | 0 | 1.11; 1.98 | 50,032 | 14; 53 | 0 | 0.88 | 1.8 | 0.1 | Fills 8 |
| Router | 69,105 | 1.65; 26.2; 63 | 0 | 1.91; 3.47 | 50,023 | 21; 208 | 0 | 0.92 | 1.2 | 0.1 | Fills 40, device 12 |
| 0.4.0 | 69,027 | 1.01; 134; 180 | 4 | 28; 104 | 45,486 | 121; 10,000 | 134,118 | 0.88 | 0.4 | 0.0 | |
| Direct | 62,451 | 1.57; 5,000; 5,000 | 196,165 | 2.08; 3.70 | 42,240 | 27; 10,000 | 232,473 | 0.85 | 8.7 | 12.4 | Steal 20, load 3, fills 2 |
| Router | 52,503 | 32; 5,000; 5,000 | 493,684 | 22; 10 | 34,851 | 1,082; 10,000 | 455,644 | 0.94 | 14 | 22 | Steal 26, fills 18, device 14 |
| TLS, with `tls-groups=X25519` | 65,904 | 2.56; 5,167; 6,040 | 92,201 | 2.47; 5,033 | 48,972 | 3,825; 10,000 | 32,727 | 0.99 | 221 | 1.0 | Load 57, fills 1 |
| 0.4.0 | 68,964 | 1.29; 130; 197 | 0 | 28; 102 | 42,946 | 126; 10,000 | 210,541 | 0.92 | 0.4 | 0.4 | |

Even this rate is too close to the limit of the one device, which gets about 60,000 reads/s, both followers' fills and the syncs of three log nodes. The rate was chosen beforehand, and there was no time for a search.
With TLS the followers' CPUs are saturated, and the generator also sent late.

### Commits

`commit --systems fstore --fstore old=PATH new=PATH --warmup-seconds 1`, each followed by `commit --systems roofline postgresql --seconds 5`. No write failed. Each cell is the median and the p99 in ms.

| Round | 0.5.0 | 0.4.0 | Roofline | PostgreSQL | Steal during the first two, % |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.872; 2.77 | 107; 201 | 0.258; 0.433 | 2.23; 14.9 | 0.01 |
| 2 | 1.03; 12.1 | 106; 187 | 0.333; 0.589 | 2.11; 11.3 | 1.55 |
| 3 | 0.836; 2.83 | 108; 195 | 0.279; 0.494 | 2.18; 14.0 | 0.01 |

With `--round-trip-us 1000 --seconds 8`, the real round trip was 1.27 ms. The roofline had 1.57 and 1.86 ms, and fstore 2.07 and 3.82. In `applications --phases invoice-cas --seconds 4`, fstore committed 1,462 times a second, and PostgreSQL 107.

### Single runs

These ran on a second machine of the same type, without version 0.4.0. Steal time was under 0.1% unless stated.

| Command | Result |
| --- | --- |
| `scattered-write-rate --seconds 36` | 50,015 rows/s, none failed; median 0.97 ms, p99 43. In the last third: 1.0 checkpoints/s, 2.85 bytes per log byte to the store and 1.86 to the SSD. No backlog. |
| `write-rate --seconds 60` | 149,955 rows/s, none failed; median 6.2 ms, p99 123. In the last third: 0.95 checkpoints/s, 2.81 and 1.74 bytes. The backlog was at most 1 MiB. The long run above began to fail only after 80 s. |
| `router-cost --seconds 4` | Reads per core at depth 1 and 16: 45,559 and 449,403 for the router, 19,957 and 260,981 for HAProxy. Median and p99 in an open loop: 0.25 and 0.58 ms; 0.26 and 6.5. |
| `router-hot-table --paths router --seconds 6` | 60,365 reads/s. The first follower used 0.998 of its one CPU, and the busiest had 1.07 times the mean load. |
| `router-half-fleet --seconds 10` | 106% served, with a p99 of 32 ms; refusals took 14 ms |
| `log-faults --seconds 4` | No failure. The worst second's write p99 and the slowest write, in ms: no fault 2.8, 6.3; paused 3.2, 6.1; slow 5.1, 8.6; killed 4.6, 11; restarted 4.3, 10; replaced 3.6, 9.1. |
| `peak-faults --directory /dev/shm --data-mib 1024 --memory-mib 512 --seconds 3 --bench-option read-rate=29000 write-rate=15000 connection-rate=700` | The worst second's p99 of all reads, and of those without a proof, in ms: no fault 2.2, 1.4; paused 2.8, 1.9; killed 2.1, 1.4; rolling 4.1, 3.5; empty 3.3, 2.3; primary killed 438, 157; primary paused 1,283, 87. Only 721 reads that needed a proof failed, in the last. Steal 0.5%. |

The next scenarios ran at the same time, on three disjoint sets of CPUs, and shared the disk.

| Command | Result |
| --- | --- |
| `store-outage --memory-mib 4096` | No failure. During the outage the write p99 was 7.8 ms in the median second and 49 in the worst; afterward 6.5 and 36. The worst second's read p99 was 4.0 ms. |
| `bill --write-rates 100 10000 --seconds 20` | $182 and $174 a month: 11.5 and 10.6 PUTs, 0.2 and 0.4 listings, and 29 and 30 GETs a second |
| `bill --seconds 20 --data-mib 128 --memory-mib 512` at 10,000 writes/s, in an earlier run on four saturated CPUs | $130 a month (8 PUTs and 23 GETs a second), probably lowered by the saturation. Without log nodes, $1,312 (75 and 319). |
| `standby --seconds 20` | At 10,040 writes/s: a lag of at most 0.86 s, 0.32 s lost, writes after 1.18 s |
| `failover --events kill pause --rounds 3` | Seconds without a commit, direct and routed. Killed: 0.55, 0.57; 0.40, 0.41; 0.39, 0.39. Paused: 1.28, 1.29; 1.42, 1.45; 1.38, 1.39. Through the router one write of the probe failed each time. |

Further runs of `peak` shared one new database, in this order. The first three have `--bench-option read-rate=30000 write-rate=20000`. The host was contended.

| Options | Reads/s | Median; p99; worst second | Failed reads | Cached median: `LATEST`; first | Write median; p99 | Failed writes | Steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--seconds 30` | 66,037 | 0.41; 94; 426 | 0 | 0.78; 1.38 | 2.6; 45 | 0 | 9.3 |
| `--round-trip-us 1000 --seconds 12` | 66,042 | 0.38; 5.9; 7.3 | 0 | 2.92; 3.60 | 5.0; 17 | 0 | 3.2 |
| `--paths router --step-factor 8 --seconds 15` | 47,342 | 0.80; 89; 202 | 0 | 1.20; 2.49 | 2.5; 17 | 0 | 4.4 |
| The full rates, `--seconds 8` | 124,938 | 11.5; 5,000; 5,000 | 351,029 | 7.0; 2.5 | 19; 10,000 | 7,428 | 1.2 |

### Cached gets

Version 0.1.0, commit 9cd2c6e, has no disk cache, so it cannot run the other scenarios, and `bench/run.py` cannot start it. Each version therefore got its own store, primary and follower, and 256 MiB of JSON rows by ordinary writes.
The follower had two threads on two CPUs. `fstore bench --pipeline 16 --write-rate 0 --schema-change-rate 0 --scan-percent 0 --mget-percent 0 --maxstale-percent 0 --duration 3s` of 0.5.0 measured them alternately.

| Version | Thousand gets/s |
| --- | --- |
| 0.5.0 | 1,142; 1,169; 1,276 |
| 0.1.0 | 760; 845; 779 |
