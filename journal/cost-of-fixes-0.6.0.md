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
