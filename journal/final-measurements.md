# Final measurements

All runs used a virtual machine with 32 AMD EPYC vCPUs that ran nothing else, on a shared host. "CPU wait" is the time for
which its vCPUs waited for the host's. [Performance](../docs/performance.md)
has the commands.

## Commit `58dc646`

One run each, in this order: confined, four restarts, scale, pinned, peers, disk, commands, saturated, eight restarts. The host
was quiet except in the last two, which use all 32 vCPUs. Latencies are in ms, and triples are p50/p99/p99.9.

```text
confined, CPU wait 4.9 s in 89 s
shop: read 0.045/0.191/1.597 failed 0/3997582 send_delay_p99 0.083 near_adoption_p99 0.222 between_adoptions_p99 0.172 polled_cores 5.7 lag_p99 1.90 lock_us_p99 [4, 4, 4, 5, 5] write_p99 168 puts/s 84 written/log 3.6 read/log 0.12 store_put_p99 109
null: read 0.033/0.131/0.228 failed 0/1199752 send_delay_p99 0.065
burst: read 0.046/0.202/0.745 failed 0/320339 send_delay_p99 0.043 followers 1 bursting_merchant 0.086/1.712/97.518
stopped: read 0.043/0.171/0.553 failed 0/1201060 send_delay_p99 0.079 adoptions 0

pinned, CPU wait 3.0 s in 112 s
shop: read 0.040/0.158/0.651 failed 0/14397452 send_delay_p99 0.072 near_adoption_p99 0.157 between_adoptions_p99 0.158 polled_cores 9.6 lag_p99 3.49 lock_us_p99 [3, 3, 3, 3, 3, 4, 36, 41] write_p99 155 puts/s 84 written/log 4.2 read/log 0.14 store_put_p99 123
null: read 0.029/0.116/0.182 failed 0/1920186 send_delay_p99 0.058
burst: read 0.035/0.148/1.343 failed 0/638685 send_delay_p99 0.033 followers 2 bursting_merchant 0.053/1.262/103.285
stopped: read 0.038/0.143/0.237 failed 0/1920475 send_delay_p99 0.064 adoptions 0

restart with four followers, each second, CPU wait 0.4 s in 70 s
one follower, disk cache kept
  read p99 [5000.0, 402.65, 0.35, 0.21, 0.18, 0.14, 0.14, 0.25, 0.12, 0.12, 0.12, 0.13, 0.15]
  lag p99 [427.5, 1.9, 2.6, 1.8, 2.4, 0.5, 4.0, 2.5, 1.0, 0.9, 0.7, 2.9, 0.8]
one follower, empty disk
  read p99 [5000.0, 1140.85, 1400.9, 0.18, 0.2, 0.19, 0.15, 0.13, 0.14, 0.13, 0.13, 0.12, 0.13]
  lag p99 [380.7, 6.2, 3.8, 0.7, 2.9, 1.1, 2.8, 1.0, 2.0, 5.9, 0.8, 0.5, 1.1]
all followers, empty disks, cold store
  read p99 [5000.0, 1207.96, 1786.77, 1803.55, 0.11, 0.11, 0.11, 0.15, 0.16, 0.12, 0.14, 0.12, 0.12]
  lag p99 [392.2, 219.2, 5.9, 4.6, 1.4, 1.4, 4.3, 3.1, 3.2, 3.1, 1.1, 1.7, 3.2]

restart with eight followers, read p99 in each second, CPU wait 319 s in 83 s
one, disk cache kept: 5000, 621, 12, 7.1, 11, 12, 6.7, 15, 15, 7.0, 6.7, 15, 8.4
one, empty disk: 5000, 1267, 2030, 2215, 12, 10, 16, 22, 18, 12, 12, 52, 12
all: 5000, 1325, 2248, 3221, 4094, and 5033 in the other eight seconds

saturated, CPU wait 240 s in 72 s
reads: ok 3496748, NOTABLE 17835, LOADING 124012, UNAVAILABLE 1893627, not_sent 83758, timeout 7161887, disconnected 24522
writes: ok 400513, NOTABLE 322, p99 919

disk, CPU wait 0.2 s in 53 s
in the kernel's cache: 0.037/0.172/0.365 max 3.1, failed 0, disk hits/s 21609, store requests/s 5, peak 1150 MiB
on the device: 0.110/41.4/95.9 max 145, failed 0, disk hits/s 25270, store requests/s 29, peak 1152 MiB, disk-read 1.27 cores

peers, thousand gets/s in each round, CPU wait 2.0 s in 202 s
        get-4        get-1           pipeline-4      pipeline-1   p99
null    310 290 304  52.5 47.0 52.3  3797 3904 4367  708 655 724  0.081 0.116 0.085
valkey  224 185 220  39.0 42.0 44.4  620 657 472     270 306 267  0.182 0.182 0.197
fstore  217 185 183  35.2 44.4 47.0  1843 1605 1524  392 401 374  0.137 0.136 0.135
```

The input of the scale plot follows. Its workloads had a CPU wait of 1.2 s in 163 s, and no request failed. The memory scenarios
are from `d32de8b`, on eight CPUs of a busy machine.

```text
{"scenario":"tables-1000","read_p99_ms":0.1,"read_p999_ms":0.14,"write_p99_ms":144,"lag_p99_ms":0.1,"changed":929,"lock_p99_us":3,"plan_ms":0.33,"prepare_ms":148.07,"checkpoint_ms":370.95,"restart_s":[0.4,0.21]}
{"scenario":"tables-16000","read_p99_ms":0.1,"read_p999_ms":0.23,"write_p99_ms":165,"lag_p99_ms":0.1,"changed":3828,"lock_p99_us":5,"plan_ms":2.42,"prepare_ms":239.46,"checkpoint_ms":485.47,"restart_s":[0.32,0.3]}
{"scenario":"tables-160000","read_p99_ms":0.12,"read_p999_ms":0.2,"write_p99_ms":171,"lag_p99_ms":0.2,"changed":5496,"lock_p99_us":4,"plan_ms":5.3,"prepare_ms":312.12,"checkpoint_ms":594.46,"restart_s":[0.58,0.34]}
{"scenario":"tables-1000000","read_p99_ms":0.1,"read_p999_ms":0.14,"write_p99_ms":150,"lag_p99_ms":0.9,"changed":6609,"lock_p99_us":4,"plan_ms":9.08,"prepare_ms":339.16,"checkpoint_ms":605.63,"restart_s":[1.91,1.39]}
{"scenario":"all-tables-change","read_p99_ms":0.12,"read_p999_ms":0.18,"write_p99_ms":136,"lag_p99_ms":0.5,"changed":15950,"lock_p99_us":3,"plan_ms":5.26,"prepare_ms":497.84,"checkpoint_ms":640.0}
{"scenario":"schema-changes","read_p99_ms":0.12,"read_p999_ms":0.22,"write_p99_ms":175,"lag_p99_ms":0.4,"changed":4444,"lock_p99_us":4,"plan_ms":2.98,"prepare_ms":289.45,"checkpoint_ms":493.23}
{"scenario":"writes","read_p99_ms":0.12,"read_p999_ms":0.17,"write_p99_ms":148,"lag_p99_ms":2.5,"changed":10062,"lock_p99_us":3,"plan_ms":5.39,"prepare_ms":527.03,"checkpoint_ms":630.95}
{"scenario":"sessions","read_p99_ms":0.15,"read_p999_ms":0.3,"write_p99_ms":165,"lag_p99_ms":0.2,"changed":3795,"lock_p99_us":3,"plan_ms":2.49,"prepare_ms":260.07,"checkpoint_ms":545.61}
{"scenario":"memory-1000","memory_mib":[86.5,80.3]}
{"scenario":"memory-16000","memory_mib":[114.0,83.3]}
{"scenario":"memory-160000","memory_mib":[188.4,139.3]}
{"scenario":"memory-1000000","memory_mib":[455.0,345.5]}
{"scenario":"memory-1000","memory_mib":[87.1,84.3]}
{"scenario":"memory-16000","memory_mib":[114.6,85.1]}
{"scenario":"memory-160000","memory_mib":[180.4,144.6]}
{"scenario":"memory-1000000","memory_mib":[462.2,341.5]}
{"scenario":"memory-1000","memory_mib":[87.1,80.3]}
{"scenario":"memory-16000","memory_mib":[111.5,83.7]}
{"scenario":"memory-160000","memory_mib":[179.0,147.4]}
{"scenario":"memory-1000000","memory_mib":[459.7,342.2]}
```

**Open.** These figures are worse than the previous ones. None was profiled. The first two did not
recur in a [direct comparison](#repeats-against-530409f), and the others were not repeated.

| Measure | Before | Now |
| --- | --- | --- |
| Unpipelined gets on 4 cores, thousand/s | 246, or 1.24× Valkey | 185, or 0.97× |
| Read p99 with the disk cache on the device, ms | 1.4, on a device whose own p99 was 0.26 in `fio` | 41 |
| Scan past 100,000 deleted rows before a checkpoint; `REV`, ms | 2.5; 2.7 | 4.0; 4.3 |
| Scan of 10,000 rows; `REV`, ms | 2.1; 2.0 | 2.6; 3.1 |
| Eight cold followers and a cold store, until warm | 10.1 s | Over 14 s, on a contended host |

### Repeats against `530409f`

On another machine of the same type, with a CPU wait of 1.4 s in all. The four rounds of gets alternated; `disk` ran once each.

| Server | Unpipelined gets on 4 cores, thousand/s | `disk`, in the kernel's cache | `disk`, on the device |
| --- | --- | --- | --- |
| `530409f` | 248, 209, 240, 225 | 0.075/0.24/1.8 | 0.096/1.9/4.4 |
| `58dc646` | 257, 232, 287, 255 | 0.031/0.15/0.26 | 0.091/1.6/4.5 |
| `58dc646` with `--busy-poll 0` | 235, 254, 251, 265 | | |

## Commit `d32de8b` against `530409f`

Three alternating rounds on a busy host, with a CPU wait of 11 to 161 s per commit and round. Steal is from `/proc/stat`.
`d32de8b` lacks only the store client's backoff of background requests on a congested path.

| `large` | Round | Read p50; p99 | Failed, of 960,000 | Cached client's p99; p99.9 | Adoptions | Peak, MiB | Cores: `s3-read`; `fetch`; `reader` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `530409f` | 1 | 30; 514 | 0 | 9.5; 28 | 24 | 1,186 | 2.43; 0.79; 1.62 |
| `d32de8b` | 1 | 25; 91 | 0 | 0.46; 8.7 | 24 | 1,186 | 1.42; 0.71; 1.98 |
| `530409f` | 2 | 1,812; 5,033 | 48,080 | 9.4; 27 | 16 | 1,416 | 2.84; 0.93; 1.85 |
| `d32de8b` | 2 | 25; 150 | 0 | 0.31; 0.59 | 24 | 1,173 | 1.35; 0.68; 1.99 |
| `530409f` | 3 | 3,456; 5,033 | 295,773 | 15; 29 | 22 | 1,204 | 2.99; 0.96; 1.88 |
| `d32de8b` | 3 | 3,003; 5,033 | 208,799 | 12; 23 | 15 | 1,201 | 2.02; 0.91; 1.99 |

No read failed in the main phase of these shop runs:

| Shop | Steal, s | Read | Send delay p99 | Near; between adoptions | Null p99 | Stopped p99 | Lag p99 | Longest locked step, µs | Write; PUT p99 | Burst: others' p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Unpinned, `530409f` | 21 | 0.19/2.4/6.1 | 1.5 | 2.1; 2.4 | 0.98 | | 2.5 | 4 | 180; 107 | |
| | 49 | 0.46/9.8/17 | 9.0 | 11; 7.8 | 22 | | 3.6 | 58 | 173; 149 | |
| | 7 | 0.18/3.1/10 | 2.4 | 4.3; 5.2 | 33 | | 2.5 | 50 | 167; 138 | |
| Unpinned | 44 | 0.14/8.4/26 | 7.4 | 8.2; 10 | 0.27 | | 3.5 | 236 | 153; 132 | |
| | 80 | 0.72/81/151 | 78 | 123; 147 | 3.1 | | 4.3 | 509 | 141; 134 | |
| | 33 | 0.33/30/74 | 29 | 72; 16 | 5.7 | | 5.6 | 153 | 146; 130 | |
| Pinned | 47 | 0.053/1.5/5.3 | 0.92 | 1.9; 1.3 | 0.65 | 0.31 | 4.4 | 709 | 163; 134 | 1.6 |
| | 81 | 0.10/763/906 | 759 | 910; 902 | 5.1 | 6.8 | 6.7 | 104 | 822; 124 | 35 |
| | 30 | 0.054/2.1/14 | 1.5 | 2.1; 1.9 | 0.12 | 0.14 | 4.7 | 48 | 159; 120 | 0.21 |
| Confined | 1 | 0.039/0.16/0.32 | 0.074 | 0.16; 0.17 | 0.12 | 0.15 | 0.12 | 23 | 165; 122 | 0.17 |
| | 1 | 0.045/0.26/0.79 | 0.12 | 0.23; 0.27 | 0.13 | 0.21 | 0.30 | 6 | 138; 126 | 0.15 |
| | 1 | 0.051/17/98 | 14 | 62; 54 | 4.8 | 15 | 0.41 | 24 | 145; 118 | 30 |

**Open.** The unpinned p99 was worse than `530409f`'s in all three rounds, and so was the steal. Polling kept 5 to 7 more vCPUs
busy, which may itself cause steal. A run with `--busy-poll 0` would separate the two, and was not made. The third confined run
was slow in every phase, the null server's too, with little steal; the cause is not known.

These scenarios count bytes and requests, and ran on eight CPUs of a busy machine. The first `overload` line has a negative
`hit_rate`, so that field is not valid under overload.

```text
cold_cache.py load
{"run": "load", "peak_resident_mib": 669, "primary_peak_resident_mib": 4214, "checkpoint_restarts": 0}
cold_cache.py load --memory-mib 1024
{"run": "load", "peak_resident_mib": 1154, "primary_peak_resident_mib": 4221, "checkpoint_restarts": 0}
cold_cache.py miss
{"run": "start", "warm_after_s": 2.8255}
{"run": "gets-with-100-ms-requests", "p50_ms": 101.188, "p99_ms": 103.809, "p999_ms": 202.375, "max_ms": 402.522, "count": 39816, "failed": 0, "send_delay_p99_ms": 0.561, "hit_rate": 0.3074, "disk_hits_per_s": 0, "disk_written_mib_per_s": 0, "store_requests_per_s": 963, "primary_puts_per_s": 82, "primary_requests_per_s": 194, "adoptions": 40, "write_amplification": 3.9925, "read_amplification": 11.0692, "peak_resident_mib": 357, "cores": {"s3-read": 0.14, "control": 0.01, "fetch": 0.09, "warm": 0.02, "reader": 0.14}}
cold_cache.py overload --data-mib 1024 --memory-mib 64
{"run": "100-requests-per-s", "p50_ms": 5033.165, "p99_ms": 5033.165, "p999_ms": 5033.165, "max_ms": 5060.863, "count": 12049, "failed": 6567, "send_delay_p99_ms": 0.258, "hit_rate": -0.7591, "disk_hits_per_s": 0, "disk_written_mib_per_s": 0, "store_requests_per_s": 101, "primary_puts_per_s": 0, "primary_requests_per_s": 21, "adoptions": 0, "write_amplification": null, "read_amplification": null, "peak_resident_mib": 179, "cores": {"s3-read": 0.04, "fetch": 0.02, "reader": 0.07}}
{"run": "2000-requests-per-s", "p50_ms": 5033.165, "p99_ms": 5033.165, "p999_ms": 5100.274, "max_ms": 5101.902, "count": 240194, "failed": 164008, "send_delay_p99_ms": 0.324, "hit_rate": 0.1547, "disk_hits_per_s": 0, "disk_written_mib_per_s": 0, "store_requests_per_s": 1989, "primary_puts_per_s": 0, "primary_requests_per_s": 34, "adoptions": 0, "write_amplification": null, "read_amplification": null, "peak_resident_mib": 168, "cores": {"s3-read": 0.25, "fetch": 0.14, "reader": 0.35}}
cold_cache.py traffic --warmup-s 240 --duration-s 90
{"run": "start", "warm_after_s": 2.4561}
{"run": "writes", "p50_ms": 24.117, "p99_ms": 79.692, "p999_ms": 127.326, "max_ms": 127.326, "count": 884, "failed": 0, "send_delay_p99_ms": 0.852, "hit_rate": 0.3843, "disk_hits_per_s": 625, "disk_written_mib_per_s": 23, "store_requests_per_s": 342, "primary_puts_per_s": 88, "primary_requests_per_s": 346, "adoptions": 90, "write_amplification": 7.6938, "read_amplification": 1.8536, "peak_resident_mib": 636, "cores": {"s3-read": 0.01, "s3-background": 0.03, "disk-background": 0.02, "disk-write": 0.02, "control": 0.02, "adoption": 0.09, "warm": 0.06, "reader": 0.01}}
cold_cache.py traffic --warmup-s 240 --duration-s 90 --write-pattern scattered
{"run": "start", "warm_after_s": 1.5097}
{"run": "writes", "p50_ms": 25.166, "p99_ms": 76.022, "p999_ms": 108.598, "max_ms": 108.598, "count": 852, "failed": 0, "send_delay_p99_ms": 1.139, "hit_rate": 0.3193, "disk_hits_per_s": 722, "disk_written_mib_per_s": 26, "store_requests_per_s": 716, "primary_puts_per_s": 91, "primary_requests_per_s": 264, "adoptions": 90, "write_amplification": 13.6268, "read_amplification": 2.8817, "peak_resident_mib": 640, "cores": {"s3-read": 0.01, "s3-background": 0.06, "disk-background": 0.02, "disk-write": 0.03, "control": 0.02, "adoption": 0.13, "warm": 0.08, "reader": 0.01}}
cold_cache.py load --memory-mib 256
{"run": "load", "peak_resident_mib": 541, "primary_peak_resident_mib": 4214, "checkpoint_restarts": 6}
```

## Earlier commits

### Peers on `108ba36`

Rounds of 3 s for throughput and 8 s for latency. `baseline` is the tag, commit `9cd2c6e`.

| Thousand gets/s | Unpipelined, 4 cores | Unpipelined, 1 core | Pipeline 16, 4 cores | Pipeline 16, 1 core |
| --- | --- | --- | --- | --- |
| Null server | 288 (248–313) | 53 (51–53) | 4,177 (3,846–4,222) | 699 (662–706) |
| **fstore follower** | 246 (236–257) | 45 (43–47) | 1,756 (1,511–2,005) | 342 (339–410) |
| fstore `baseline` | 222 (190–235) | 18 (11–24) | 1,094 (983–1,144) | 43 (25–61) |
| Valkey 9.1 replica | 201 (198–206) | 41 (40–42) | 551 (486–582) | 283 (261–309) |
| PostgreSQL 18.6 standby | 23, 25 | 5.8, 6.9 | 34, 37 | 7.4, 7.6 |

The replica's CPUs were 100% busy, except Valkey's at pipeline 16 on 4 cores (92%). The generator's reader CPUs were at
most 51% busy, and 72% against the null server. `baseline` had 67,000 cache misses and its 1-core follower sped up with
each round, so its 1-core figures are not those of cached gets. The current follower had no miss.

| Milliseconds at 40,000 gets/s, 4 cores | p50 | p99 | p99.9 |
| --- | --- | --- | --- |
| Null server | 0.059 (0.056–0.060) | 0.131 (0.128–0.145) | 0.28 (0.25–0.43) |
| **fstore follower** | 0.070 (0.063–0.075) | 0.205 (0.165–0.216) | 2.59 (2.18–2.95) |
| fstore `baseline` | 0.066 (0.061–0.069) | 0.157 (0.155–0.168) | 1.66 (1.18–2.06) |
| Valkey replica | 0.054 (0.048–0.055) | 0.166 (0.160–0.188) | 0.31 (0.29–0.37) |
| PostgreSQL standby | Does not sustain the rate | | |

fstore's p99 and p99.9 were above `baseline`'s in all three rounds; the cause is not known. In this setup adoption and
log application share the serving threads' cores. [Performance](../docs/performance.md) has the latency of the shop workload.

### The shop workload

Commit `d4ad0e4`, in the order of the runs. Latencies are in ms, and triples are p50/p99/p99.9. Two product changes came
later: an error message of a deposed primary, and keeping a node's other threads off its pinned CPUs, which the script
already did.

```text
unpinned, CPU wait 53 s in 62 s
shop: read 0.240/5.865/11.600 failed 0/6404533 send_delay_p99 4.850 near_adoption_p99 6.488 between_adoptions_p99 4.227 lag_p99 3.05 lock_us_p99 [3, 3, 4, 4, 4, 4, 5, 6] write_p99 153 puts/s 84 written/log 3.6 read/log 0.12 store_put_p99 112
null: read 0.161/1.303/3.391 failed 0/1921176 send_delay_p99 0.913

pinned, CPU wait 27 s in 108 s
shop: read 0.095/0.549/1.843 failed 0/14403656 send_delay_p99 0.155 near_adoption_p99 0.590 between_adoptions_p99 0.532 lag_p99 3.80 lock_us_p99 [4, 4, 4, 4, 4, 5, 17, 23] write_p99 150 puts/s 84 written/log 4.2 read/log 0.13 store_put_p99 127
null: read 0.076/0.254/0.578 failed 0/1919294 send_delay_p99 0.134
burst: read 0.049/0.207/0.987 failed 0/639889 send_delay_p99 0.039 followers 2 bursting_merchant 0.108/1.606/32.375
stopped: read 0.087/0.264/0.840 failed 0/1920236 send_delay_p99 0.128 adoptions 0

unpinned, CPU wait 11 s in 53 s
shop: read 0.175/1.868/4.915 failed 0/6398289 send_delay_p99 1.004 near_adoption_p99 1.901 between_adoptions_p99 1.573 lag_p99 1.98 lock_us_p99 [3, 3, 3, 3, 4, 4, 5, 44] write_p99 155 puts/s 85 written/log 3.7 read/log 0.12 store_put_p99 132
null: read 0.148/0.545/1.925 failed 0/1920726 send_delay_p99 0.315

pinned, CPU wait 26 s in 106 s
shop: read 0.097/0.459/1.311 failed 0/14402682 send_delay_p99 0.146 near_adoption_p99 0.524 between_adoptions_p99 0.416 lag_p99 3.77 lock_us_p99 [4, 4, 4, 4, 17, 33, 53, 62] write_p99 149 puts/s 84 written/log 4.2 read/log 0.13 store_put_p99 120
null: read 0.090/0.410/0.922 failed 0/1922319 send_delay_p99 0.179
burst: read 0.060/0.225/6.783 failed 0/638946 send_delay_p99 0.044 followers 2 bursting_merchant 0.249/1.581/33.554
stopped: read 0.099/0.610/1.466 failed 0/1920917 send_delay_p99 0.144 adoptions 0

unpinned, CPU wait 11 s in 53 s
shop: read 0.175/1.491/3.817 failed 0/6398336 send_delay_p99 0.766 near_adoption_p99 2.114 between_adoptions_p99 1.352 lag_p99 2.07 lock_us_p99 [3, 3, 4, 4, 4, 4, 24, 36] write_p99 149 puts/s 85 written/log 3.6 read/log 0.12 store_put_p99 108
null: read 0.144/0.473/1.548 failed 0/1921090 send_delay_p99 0.289

pinned, CPU wait 26 s in 106 s
shop: read 0.095/0.348/1.098 failed 0/14406250 send_delay_p99 0.148 near_adoption_p99 0.375 between_adoptions_p99 0.342 lag_p99 4.03 lock_us_p99 [3, 3, 4, 4, 4, 6, 19, 384] write_p99 154 puts/s 84 written/log 4.2 read/log 0.14 store_put_p99 113
null: read 0.083/0.346/1.004 failed 0/1920085 send_delay_p99 0.131
burst: read 0.057/0.207/13.828 failed 0/639470 send_delay_p99 0.048 followers 2 bursting_merchant 0.249/1.204/18.612
stopped: read 0.109/1.114/3.457 failed 0/1919929 send_delay_p99 0.166 adoptions 0
```

### Data four times the caches

This and the next three sections are on commit `a0303b8`. One run, with a CPU wait of 71 s in 95 s. The follower was warm after 3.2 s.

| Client | p50, ms | p99 | p99.9 | Maximum | Failed | Send delay p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Moving hot set | 2,399 | 5,033 | 5,033 | 5,100 | 169,075 of 960,299 | 1.1 |
| Cached rows | 0.71 | 13.7 | 21.2 | 26.1 | 0 of 38,082 | 1.3 |

The hit rate was 62.7%, with 27,018 disk hits and 17,959 store requests a second, and 173 MiB/s written to the disk cache.
Cores: `s3-read` 2.49, `reader` 1.74, `fetch` 0.94, `warm` 0.91, `disk-write` 0.56, `adoption` 0.04. There were 3 adoptions
in 24 s, and resident memory peaked at 1,765 MiB with a limit of 1,024.

**Open.** The changes in [memory-limit.md](memory-limit.md) were expected to bring this scenario within the margin, and
this run is worse than both before them. It was neither repeated nor profiled. One untested explanation: the `fetch` and
`warm` threads, each near one core, delayed the adoptions, and the follower kept the log since the last one.

### Restarts

`restart --followers 4 --duration-s 14`, with 8 reader CPUs and 6 generator CPUs. One run, with a CPU wait of 118 s in 72 s.
The plot was not redrawn.

| Restart | Serving, s | Warm, s | Read p99 in each second, ms |
| --- | --- | --- | --- |
| One, disk cache kept | 0.43 | 2.1 | 5,000, 470, 3.1, 2.3, 3.4, 2.3, 1.7, 1.7, 1.9, 2.4, 4.1, 3.5, 0.97 |
| One, empty disk | 0.42 | 2.8 | 5,000, 1,216, 1,594, 1.2, 2.8, 3.8, 3.9, 2.0, 1.8, 2.2, 6.9, 6.6, 2.7 |
| All four and the store | 0.64 | 4.7 | 5,000, 1,275, 2,097, 2,886, 3,104, 1.4, 0.68, 0.44, 0.67, 0.90, 0.95, 0.86, 1.6 |

### Scale

One run each, with a CPU wait of 1.1 s in all. No request failed. These figures are not in the manual:

| Scenario | Handles replaced per adoption | Plan, ms | First phase, ms | Longest locked step, µs |
| --- | --- | --- | --- | --- |
| `tables-16000` | 3,822 | 2.2 | 238 | 3 |
| `tables-1000000` | 6,608 | 10.3 | 375 | 4 |
| `all-tables-change` | 15,946 | 5.6 | 495 | 4 |
| `schema-changes` | 4,550 | 2.9 | 301 | 3 |
| `writes` | 10,075 | 5.1 | 519 | 4 |
| `sessions` | 3,810 | 2.5 | 239 | 4 |

### Each command

Three runs, with a CPU wait of 0.05 s. `PING` took 102, 88 and 40 µs, so differences under 60 µs mean little. Against the
previous figures, which were not timed alternately with these, four were slower by more than 15%: `INFO` (146 to 266 µs),
`TABLE.LIST` of 16,000 names (713 to 1,099), `ROW.GET` of 1 MiB (356 to 428), and connecting with `ROW.GET AFTER` (214 to 266).

### Scale on a loaded machine

Three runs of an earlier commit, at a load average near 45.

| Scenario | Read p99, ms | Lag p99, ms | Write p99, ms | Checkpoint, s |
| --- | --- | --- | --- | --- |
| Over 99% of the tables change in every checkpoint | 0.24, 0.61, 0.31 | 3.3 to 4.9 | 150 to 170 | 0.63 to 1.0 |
| 1,000 schema changes/s, of 8 tables each | 0.34, 0.41, 1.2 | 3.7 to 3.9 | 150 to 180 | 0.48 to 0.67 |
| 50,000 writes/s | 1.9, 0.97, 0.45 | 7.7 to 33 | 600 to 7,000 | 0.93 to 1.1 |
| 10,000 sessions | 1.5, 0.59, 4.2 | 2.7 to 8.7 | 150 to 210 | 0.49 to 0.64 |

At 50,000 writes/s the primary needs about two CPUs, which it did not always get in these runs.

### The comparison with `baseline`

Three pinned runs of 15 s of commit `a4c5b61`, alternating with three of the tag `baseline`. Times are in ms.

| Measure | Target | Run 1 | Run 2 | Run 3 | Met | `baseline` |
| --- | --- | --- | --- | --- | --- | --- |
| Read p50 | | 0.097 | 0.089 | 0.094 | | 0.45, 0.095, 0.14 |
| Read p99 | ≤ 2× the next row | 0.71 | 0.30 | 0.40 | Yes | 30, 0.47, 4.2 |
| Null server's p99 | | 0.60 | 0.24 | 0.40 | | 1.3, 0.26, 0.70 |
| Read p99.9 | ≤ 2 | 2.2 | 1.2 | 1.4 | 2 of 3 | 56, 1.7, 11 |
| Read p99 within 25 ms of an adoption | ≤ 1.2× the next row | 0.76 | 0.29 | 0.38 | 1 of 3 | 34, 0.54, 2.4 |
| Read p99 with checkpoints stopped | | 0.38 | 0.36 | 0.30 | | 1.1, 0.97, 1.0 |
| Failed reads, of 4.8 million | ≤ 0.01% | 0 | 0 | 0 | Yes | 0, 0, 0 |
| Write acknowledged to visible, p99 | ≤ 5 | 3.5 | 3.1 | 3.2 | Yes | 6.5, 2.7, 5.6 |
| Longest locked step on any follower, µs | ≤ 20 at p99 | 4 | 368 | 4 | 2 of 3 | 7, 49, 11 |
| Write p99 | ≤ 2× the next row | 154 | 164 | 154 | Yes | 173, 146, 144 |
| The store's PUT p99 | | 133 | 130 | 124 | | 129, 118, 126 |
| PUTs a second | ≤ 100 | 84 | 84 | 84 | Yes | 81, 84, 83 |
| Others' read p99 during one merchant's burst | ≤ 1 | 2.2 | 0.29 | 0.77 | 2 of 3 | 4.3, 3.0, 2.8 |
| The bursting merchant's read p99 | | 13 | 1.6 | 3.2 | | 3.9, 2.0, 1.9 |

- The host withheld the vCPUs for much longer during the first and third `baseline` runs, and their p99 is mostly the
  generator's own delay. They do not show a gain of that size.
- In separate runs of `baseline`, p99 was 0.8 to 1.1 ms pinned and 1.5 to 1.7 ms unpinned.

## Further runs of 58dc646

On a second machine. `bench/measure_shop.py --duration 30`, pinned; steal is in hundredths of a second:

```text
shop: read 0.051/17.826/50.332 failed 0/9601584 send_delay_p99 14.942 near_adoption_p99 9.372 between_adoptions_p99 22.938 polled_cores 7.9 lag_p99 6.09 lock_us_p99 [5, 5, 6, 6, 7, 9, 46, 60] write_p99 157 puts/s 78 written/log 3.9 read/log 0.13 store_put_p99 135
null: read 0.032/0.276/2.425 failed 0/1921668 send_delay_p99 0.086
burst: read 0.046/0.326/22.282 failed 0/640353 send_delay_p99 0.049 followers 2 bursting_merchant 0.130/20.185/127.926
stopped: read 0.042/1.040/8.651 failed 0/1917326 send_delay_p99 0.251 adoptions 0
steal 8428
shop: read 0.040/0.451/4.112 failed 0/9605120 send_delay_p99 0.105 near_adoption_p99 0.432 between_adoptions_p99 0.381 polled_cores 9.6 lag_p99 4.59 lock_us_p99 [4, 5, 6, 6, 6, 6, 7, 83] write_p99 169 puts/s 83 written/log 3.9 read/log 0.13 store_put_p99 130
null: read 0.031/0.202/2.621 failed 0/1920588 send_delay_p99 0.086
burst: read 0.044/0.196/3.867 failed 0/639492 send_delay_p99 0.034 followers 2 bursting_merchant 0.098/1.278/20.054
stopped: read 0.038/0.166/5.505 failed 0/1918524 send_delay_p99 0.065 adoptions 0
steal 1263
shop: read 0.032/0.167/1.647 failed 0/9601490 send_delay_p99 0.062 near_adoption_p99 0.169 between_adoptions_p99 0.179 polled_cores 10.5 lag_p99 4.01 lock_us_p99 [4, 5, 6, 7, 12, 42, 44, 62] write_p99 159 puts/s 84 written/log 3.9 read/log 0.13 store_put_p99 135
null: read 0.029/0.130/0.905 failed 0/1920130 send_delay_p99 0.059
burst: read 0.042/0.165/2.687 failed 0/639210 send_delay_p99 0.041 followers 2 bursting_merchant 0.084/1.196/42.205
stopped: read 0.039/0.373/5.603 failed 0/1919720 send_delay_p99 0.074 adoptions 0
steal 723
```

Unpipelined gets on 4 cores, three alternating rounds, in thousands a second: 259 (257-304) for 530409f, 272 (245-310) for
58dc646, and 265 (262-300) with `--busy-poll 0`.

`traffic` wrote 7.8 and read 1.9 bytes per log byte for the shop mix, and 13.6 and 3.0 for scattered writes.

**Not repeated on this commit.** The steady run with 32 followers was attempted twice, and both times the followers were still
[prewarming](s3-client.md#background-requests) when the machines had to be returned. The 4 TB run needs more machine time than was left.
