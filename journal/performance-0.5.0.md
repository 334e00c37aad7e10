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
