# What the fixes after 0.5.0 cost

Each `bug-*.md` file has the cost of its own fix. This file has their combined effect on the read and write paths.

**Method.** An otherwise idle machine with 32 virtual CPUs (AMD EPYC) ran the two commits alternately, three times each, for 30 s a run.

## Cached reads

`bench/run.py cached --followers 2 --paths direct router` compared d15ec166 (0.5.0) with 80b393b8, which has the first fixes but not the corrections after their reviews.

| In ms | 0.5.0 | With the fixes |
| --- | --- | --- |
| Read p99, direct | 0.238, 0.253, 0.206 | 0.229, 0.204, 0.254 |
| Read p99, through a router | 0.377, 0.365, 0.383 | 0.362, 0.352, 0.348 |

No read failed. Writes that commit in the store had a median of 105 to 109 ms on both commits. These runs show no cost.
