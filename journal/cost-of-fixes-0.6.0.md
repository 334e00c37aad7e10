# What the fixes after 0.5.0 cost

Each `bug-*.md` file has the cost of its own fix. This file has their combined effect on the read and write paths.

**Method.** An otherwise idle machine with 32 virtual CPUs (AMD EPYC) ran the two commits alternately, three times each.

## Cached reads

`bench/run.py cached --followers 2 --paths direct router` compared d15ec166 (0.5.0) with 80b393b8, which has the first fixes but not the corrections after their reviews. Each run took 30 s.

| In ms | 0.5.0 | With the fixes |
| --- | --- | --- |
| Read p99, direct | 0.238, 0.253, 0.206 | 0.229, 0.204, 0.254 |
| Read p99, through a router | 0.377, 0.365, 0.383 | 0.362, 0.352, 0.348 |

No read failed. Writes that commit in the store had a median of 105 to 109 ms on both commits. These runs show no cost.

## Writes on log nodes

`bench/run.py commit --systems fstore --rounds 1 --seconds 20` compared d15ec166 with b91dba91, which has all fixes, at 10,000 writes/s.

| In ms | 0.5.0 | With the fixes |
| --- | --- | --- |
| Write median | 0.762, 0.758, 0.831 | 0.754, 0.766, 0.807 |
| Write p99 | 2.85, 2.74, 2.87 | 2.69, 2.69, 2.97 |
| Read p99, at 200 reads/s | 0.283, 0.334, 0.319 | 0.303, 0.305, 0.317 |
| Read p99 during adoptions | 0.276, 0.309, 0.301 | **0.358, 0.377, 0.377** |
| GETs of the store, per second | 17.7, 17.5, 17.9 | 20.3, 20.0, 19.7 |

No write failed. The reads during adoptions were slower in all three runs. They are few, and the cause was not examined.

## The fixes of memory, isolation and outages

e0b71578 alternated with cee88a8c. The third pair of runs had up to 12% steal time, so its latencies say nothing. No request failed, and no answer was wrong.

| Scenario | Measure | e0b71578 | cee88a8c |
| --- | --- | --- | --- |
| `ssd --phases shop --data-mib 3072`, 15 s, a tenant for each merchant | Direct p99, ms | 0.51, 0.53, 0.46 | 0.51, 0.47, 1.5 |
| | Direct reads per core and second | 11,337, 11,253, 11,368 | 11,281, 11,336, 11,327 |
| | Routed p99, ms | 0.68, 0.67, 0.59 | 0.82, 0.65, 8.4 |
| `commit`, 10 s | Write median, ms | 0.73, 0.70, 0.65 | 0.79, 0.72, 1.24 |
| | Write p99, ms | 3.2, 2.8, 2.7 | 3.1, 2.8, 6.1 |
| `checkpoint-rate`, 60 s | Checkpoints a second | 1.00, 1.00, 0.88 | 1.00, 1.00, 0.98 |
| | Mean duration, ms | 753, 675, 918 | 672, 658, 871 |

The two undisturbed pairs show no cost for direct reads, and commits that are 3 and 8% slower, which is within the old build's own range of 12%.

## The final build

d15ec166 (0.5.0) alternated with 1505b94a with a new profile (version 0.6.0; bdccf53e has that profile). The fixes of root updates, repair and standby promotion up to 4a112a9b came later, and were not measured.
Each commit used its own `bench/run.py` and generator, with the same workload, and a new database in each run. All merchants are one tenant.

```sh
common="--rounds 1 --directory /var/tmp --store-directory /dev/shm"
ssd="--systems fstore --keep-data --disk-mib 16000 --cache-warmup-seconds 10 --warmup-seconds 1"
bench/run.py capacity $common $ssd --aging-seconds 20 --seconds 30 --step-seconds 3
bench/run.py commit $common --systems fstore --seconds 20 --warmup-seconds 1
bench/run.py failover $common --events kill pause
bench/run.py ssd $common $ssd --phases shop --paths router --seconds 20    # on the database of the first command
bench/run.py commit $common --systems roofline --seconds 3
```

No answer was wrong, and no request failed outside `failover`. Steal time was under 0.1% over each whole run, and at most 0.25% in a step of `capacity`. Latencies are in ms.

| Scenario | Measure | 0.5.0 | 0.6.0 |
| --- | --- | --- | --- |
| `capacity`, at 40,000 reads/s | Median | 0.104, 0.099, 0.097 | 0.099, 0.100, 0.100 |
| | p99 | 0.598, 0.578, 0.545 | 0.573, 0.561, 0.553 |
| | p99.9 | 1.03, 1.48, 0.868 | **7.67**, 0.942, 0.885 |
| | The worst second's p99 | 0.901, 1.28, 0.647 | **18.4**, 0.770, 0.643 |
| | p99 near adoptions | 0.610, 0.553, 0.510 | **14.1, 0.672, 0.602** |
| | Adoption's first phase | 446, 458, 420 | 208, 217, 210 |
| | The follower's cores | 3.34, 3.35, 3.29 | **3.54, 3.53, 3.54** |
| | Device reads per read | 0.567, 0.567, 0.565 | 0.568, 0.569, 0.570 |
| | Write median, in the store | 106, 107, 106 | 106, 105, 107 |
| | Write p99 | 187, 202, 192 | 181, 181, 192 |
| At the capacity | Thousand reads/s | 122, 128, 122 | **116, 105, 122** |
| | Device reads per read | 0.423, 0.412, 0.418 | 0.414, 0.411, 0.417 |
| `ssd`, through a router | Median | 0.226, 0.214, 0.212 | 0.213, 0.207, 0.236 |
| | p99 | 0.721, 0.643, 0.631 | 0.631, 0.623, 0.819 |
| | p99.9 | 1.95, 1.22, 1.06 | 1.40, 1.85, 2.28 |
| | The worst second's p99 | 0.897, 0.684, 0.692 | 0.725, 0.721, 1.17 |
| | p99 near adoptions | 0.926, 0.819, 0.709 | **0.942, 0.909, 1.94** |
| `commit` | Write median | 0.729, 0.786, 0.696 | 0.758, 0.754, 0.791 |
| | Write p99 | 2.33, 2.70, 2.15 | 2.65, 2.64, 2.83 |
| | Read p99 | 0.266, 0.293, 0.276 | 0.305, 0.287, 0.299 |
| | Read p99 near adoptions | 0.266, 0.301, 0.283 | 0.338, 0.498, 0.281 |
| | GETs of the store, per second | 17.4, 17.2, 17.7 | **19.1, 19.6, 19.7** |
| The roofline, in the same run | Median | 0.272, 0.243, 0.229 | 0.263, 0.255, 0.280 |
| | p99 | 0.470, 0.447, 0.393 | 0.462, 0.450, 0.471 |
| `failover`: killed | Seconds without a commit, direct | 0.439, 0.432, 0.407 | **0.511, 0.464, 0.505** |
| | The same, routed | 0.453, 0.442, 0.420 | **0.521, 0.473, 0.513** |
| | Failed writes of the probe: direct; routed | 29, 26, 24; 1, 1, 1 | 29, 22, 24; 0, 1, 1 |
| Paused | Seconds without a commit, direct | 1.32, 1.34, 1.29 | **1.47, 1.43, 1.56** |
| | The same, routed | 1.34, 1.35, 1.30 | **1.47, 1.43, 1.57** |
| | Failed writes of the probe: direct; routed | 10, 11, 1; 1, 1, 1 | **12, 27, 31**; 1, 1, 1 |

| Run | Steps of `capacity`, in thousand reads/s: the median second's p99 |
| --- | --- |
| 0.5.0, 1 | 60: 0.59; 90: 0.75; 135: 61; 110: 1.1; 122: 4.9; 128: 53 |
| 0.6.0, 1 | 60: 0.58; 90: 1.1; 135: 76; 110: 2.4; 122: 14; 116: 3.4 |
| 0.5.0, 2 | 60: 0.61; 90: 0.76; 135: 16; 110: 1.1; 122: 2.3; 128: 3.8 |
| 0.6.0, 2 | 60: 0.58; 90: 0.80; 135: 26; 110: 5.5; 100: 0.93; 105: 0.88 |
| 0.5.0, 3 | 60: 0.55; 90: 0.80; 135: 7.5; 110: 0.93; 122: 2.1; 128: 6.2 |
| 0.6.0, 3 | 60: 0.60; 90: 0.90; 135: 9.4; 110: 0.99; 122: 4.7; 128: 5.7 |

The read p99 at 40,000 reads/s is unchanged, and adoption's first phase takes half as long. These figures are worse, and no cause was examined:

- The median capacity is 5% lower, which is one step of the search, and the follower uses 6% more CPU time at 40,000 reads/s.
- Every failover took longer than any of 0.5.0: by the medians, 0.07 s after a kill and 0.15 s after a pause.
- Reads from SSD near adoptions were slower in every pair. One run had a second with a p99 of 18 ms, which misses the target of 5 ms, at 0.02% steal time.
- The commits' median is 4% higher and their p99 14%, both within the range of 0.5.0.

0.5.0 reached a higher capacity here than in [its own measurements](performance-0.5.0.md#reads-from-ssd), whose databases had more writes, so only the figures of this section compare the versions. The null server and PostgreSQL were not measured again.
