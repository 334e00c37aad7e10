# Final measurements

All runs used a virtual machine with 32 AMD EPYC vCPUs that ran nothing else, on a shared host. "CPU wait" is the time for
which its vCPUs waited for the host's. [Performance](../docs/performance.md), [caching](../docs/caching.md) and
[scale](../docs/scale.md) have the commands.

## The shop workload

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

## Data four times the caches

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

## Restarts

`restart --followers 4 --duration-s 14`, with 8 reader CPUs and 6 generator CPUs. One run, with a CPU wait of 118 s in 72 s.
The plot was not redrawn.

| Restart | Serving, s | Warm, s | Read p99 in each second, ms |
| --- | --- | --- | --- |
| One, disk cache kept | 0.43 | 2.1 | 5,000, 470, 3.1, 2.3, 3.4, 2.3, 1.7, 1.7, 1.9, 2.4, 4.1, 3.5, 0.97 |
| One, empty disk | 0.42 | 2.8 | 5,000, 1,216, 1,594, 1.2, 2.8, 3.8, 3.9, 2.0, 1.8, 2.2, 6.9, 6.6, 2.7 |
| All four and the store | 0.64 | 4.7 | 5,000, 1,275, 2,097, 2,886, 3,104, 1.4, 0.68, 0.44, 0.67, 0.90, 0.95, 0.86, 1.6 |

## Scale

One run each, with a CPU wait of 1.1 s in all. No request failed. These figures are not in the manual:

| Scenario | Handles replaced per adoption | Plan, ms | First phase, ms | Longest locked step, µs |
| --- | --- | --- | --- | --- |
| `tables-16000` | 3,822 | 2.2 | 238 | 3 |
| `tables-1000000` | 6,608 | 10.3 | 375 | 4 |
| `all-tables-change` | 15,946 | 5.6 | 495 | 4 |
| `schema-changes` | 4,550 | 2.9 | 301 | 3 |
| `writes` | 10,075 | 5.1 | 519 | 4 |
| `sessions` | 3,810 | 2.5 | 239 | 4 |

## Each command

Three runs, with a CPU wait of 0.05 s. `PING` took 102, 88 and 40 µs, so differences under 60 µs mean little. Against the
previous figures, which were not timed alternately with these, four were slower by more than 15%: `INFO` (146 to 266 µs),
`TABLE.LIST` of 16,000 names (713 to 1,099), `ROW.GET` of 1 MiB (356 to 428), and connecting with `ROW.GET AFTER` (214 to 266).

## Scale on a loaded machine

Three runs of an earlier commit, at a load average near 45.

| Scenario | Read p99, ms | Lag p99, ms | Write p99, ms | Checkpoint, s |
| --- | --- | --- | --- | --- |
| Over 99% of the tables change in every checkpoint | 0.24, 0.61, 0.31 | 3.3 to 4.9 | 150 to 170 | 0.63 to 1.0 |
| 1,000 schema changes/s, of 8 tables each | 0.34, 0.41, 1.2 | 3.7 to 3.9 | 150 to 180 | 0.48 to 0.67 |
| 50,000 writes/s | 1.9, 0.97, 0.45 | 7.7 to 33 | 600 to 7,000 | 0.93 to 1.1 |
| 10,000 sessions | 1.5, 0.59, 4.2 | 2.7 to 8.7 | 150 to 210 | 0.49 to 0.64 |

At 50,000 writes/s the primary needs about two CPUs, which it did not always get in these runs.

## The comparison with `baseline`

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
