# Baseline

Commit `9cd2c6e51da9`, tagged `baseline`, on an otherwise idle virtual machine: 32 AMD EPYC vCPUs, 126 GiB, Linux 6.18, transparent huge
pages `madvise`. Full shop workload: 16,000 tables, 8 followers, 320,000 reads/s, 10,000 writes/s, profile `s3`.
Latencies are in ms.

Without faults, read p99 is about 1 ms. A follower that restarts under load answers `INFO` as serving within 0.5 s,
but read p99 is then seconds for most of the next 17 s. That raised the whole-run p99 above 5 ms in one of two runs.

## Five minutes with restarts

`bench/restart_under_load.sh`, copied into that commit's checkout, sends SIGKILL to one follower at 270 s and to the
primary at 285 s, and restarts each at once. Two runs were made, and none of 5 minutes without restarts.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Seed | 3763127238 | 2391996271 |
| Violations, including the final verification | 0 | 0 |
| Reads | 96,015,717 | 95,985,994 |
| Read p50 / p99 / p99.9, whole run | 0.097 / **9.175** / 5,033 | 0.092 / 3.752 / 5,033 |
| Per-second read p99 before 270 s: median / maximum | 0.918 / 2.097 | 0.864 / 13.238 |
| Seconds before 270 s with read p99 above 5 ms | 0 | 2 |
| Failed requests before 270 s | 0 | 0 |
| Whole-run p99 of the 7 other followers | 1.02-1.14 | 1.01-1.17 |
| Whole-run p99 of the restarted follower | 5,033 | 5,033 |
| Read p99 near adoptions, whole run | 5,033 | 5,033 |
| Failed reads (of which timeouts) | 422,520 (403,032) | 215,658 (202,555) |
| Generator send delay p99 | 0.516 | 0.578 |
| Lag p99 | 6.259 | 4.981 |
| Median per-second lag p99, by minute | 3.2, 3.8, 3.8, 4.1, 6.3 | 3.4, 3.4, 3.4, 3.5, 4.6 |
| Steepest lag slope, ms/s | 0.020 | 0.007 |
| Write p50 / p99 | 71 / 180 | 70 / 170 |
| Failed writes | 13,296 | 7,074 |
| Longest write outage | 1,328 | 699 |
| Followers' adoption lock at the end, highest p99 / maximum, us | 7 / 5,514 | 7 / 67 |
| PUT/s | 84 | 85 |
| SIGKILL to `state:serving`: follower / primary | 435 / 1,295 | 284 / 676 |

Reads timed out until seconds 283 and 282. The restarted follower receives 40,000 reads/s with an empty cache, which
is the likely cause; it was not profiled. Percentiles before the first kill are per second because the JSON result
has no histogram per interval.

## CPU layout

`scripts/run.sh --duration 15s --skip-verification`, three runs each with no failed read. Unpinned is `FSTORE_PIN=0`.
The null server ran once, as 8 processes with 2 pinned threads each and the pinned generator layout.

| | Pinned | Unpinned | Null server |
| --- | --- | --- | --- |
| Read p50 | 0.091, 0.099, 0.092 | 0.185, 0.181, 0.181 | 0.092 |
| Read p99 | 0.766, 1.081, 0.926 | 1.712, 1.458, 1.524 | 0.741 |
| Read p99.9 | 2.343, 3.293, 2.458 | 5.079, 4.456, 4.588 | 2.163 |
| Read maximum | 22.7, 23.7, 24.6 | 15.4, 8.7, 10.8 | 34.6 |
| Read p99 near adoptions | 0.696, 1.081, 1.090 | 2.408, 2.130, 3.572 | |
| Send delay p99 | 0.451, 0.594, 0.578 | 0.631, 0.569, 0.541 | 0.157 |
| Lag p99 | 4.112, 2.900, 3.047 | 2.441, 2.097, 2.179 | |
| Write p99 | 180, 161, 146 | 143, 132, 139 | |

Pinning lowers read percentiles and raises write and lag p99. It remains the default.

## Earlier attempts

Single short runs at the same rate, on a machine that was running other jobs:

| Configuration | Result |
| --- | --- |
| Unpinned, no huge pages, compilers running | p99 17-25 |
| jemalloc huge pages, 10 generator threads | p99 5.6; send delay p99 3.8 |
| 16 generator threads | p99 5.7 |
| 7 spinning generator threads | Saturated: p50 225 |
| 11 spinning threads on 12 CPUs, not pinned individually | p99 134: the scheduler put several on one CPU |
| Each reader and generator thread pinned to its own CPU | p50 0.12, p99 3.0 |

A follower used about 30 us of CPU per read, about 11 us of it in the engine (memory latency).
