# Checkpoints every 6 s in a long run

**Problem.** In an hour on 13 machines, a primary made a checkpoint only every 4 to 8 s. It got 50,000 rows/s on 16,000 tables and 12 GiB, of which 77% were updates of uniformly chosen rows, and none were appends.
Its 8 CPUs were 77% busy. The rate fell as merges began, while the bytes per second stayed constant: a checkpoint's time grew with its rows, so a late one made the next one larger.

## Method

`bench/run.py checkpoint-rate` has the same writes on 4 GiB, which reaches its steady state in a minute. Other processes take 45% of each of the primary's 8 CPUs, so that these are 74 to 82% busy. The store has the latency of S3.
A temporary build timed each checkpoint's phases, counted its bytes, and had switches for the single changes. All figures are from single runs on a virtual machine with 32 cores of an AMD EPYC, whose other CPUs were compiling.

## Where the time went

Means of the checkpoints after the first minute, in ms:

| | Before | After, in the next table's sixth row | Limit |
| --- | --- | --- | --- |
| Building the pages | 2,450 to 2,490 | 510 | 350, the pacing |
| Of that, waiting for a compaction's step | 0 to 1 | 0 | |
| Of that, rewriting the paths of relocated pages | 120 to 140 | 53 | |
| Uploading the last packs | 135 to 150 | 146 | One PUT of 8 MiB |
| Updating the catalog and the backlog | 62 | 53 | |
| The manifest and the root | 240 to 255 | 210 | Two PUTs |
| **All** | **2,900 to 2,950** | **915** | |

The flush threads used 0.8 cores, two thirds of it in LZ4, and the checkpoint thread 0.2. Two thirds of the flushes' bytes were merges into bases: 110 MB in 2,060 merges, against 57 MB of runs.
That is 0.6 s of CPU time for each of the four threads, which took them 2.4 s with at most 32 tables in progress.

## Each suspected cause

| Configuration | Checkpoints/s after the first minute |
| --- | --- |
| Before | 0.32 to 0.36 |
| One queue for all flush threads, and no wait for steps | 0.77. A run beside builds on the same CPUs had 0.44 to 0.56. |
| And the merges of flushes share the rate budget of compactions | 0.77 |
| The queue, and a late checkpoint defers its merges | 0.87 |
| All three | 1.00 in the 30 s before that minute ended |
| All three, and normal priority for the checkpoint and flush threads | 0.97 |
| **All three, with 50 ms of tolerance, and the catalog updated during the manifest's upload (chosen)** | **1.00, 1.00, 0.95**, by 20 s; a mean of 876 ms in the whole run |

The middle five rows, apart from the run beside builds, are phases of 30 s in one run, so each inherits the state of the one before it.

- **Tables handed out singly** were the largest cause. Workers now take them from one queue, and return up to 32 at a time. The limit is on staged bytes, which the count of tables had only approximated.
- **Merges** were the second. A checkpoint that is 50 ms behind its pacing writes only runs, until it has caught up. That needs no state between checkpoints. The compactions then do the merges, and their backlog slows the writes as before,
  so runs stay bounded: 2.4 per changed table instead of 2.2, and 80 to 94 MB unmerged, level. Up to 460 steps a second passed through a semaphore, one wakeup each, which was removed.
- **The low priority was a wrong guess.** Normal priority gained nothing, so readers keep their precedence.
- **The wait for a step** did not occur here, since the tables are small. But it is unbounded: a starved compaction thread stopped all checkpoints in a test. Discarding the step instead would starve a table that is relocated in every checkpoint.
  So the compaction records the pages that relocation has moved, and the installation translates the step's references.
- **Relocation's quota was a wrong guess too.** It was a twentieth of the time. To free W bytes from packs of density d, a checkpoint must read R = W + dR, which is just what counting the relocated bytes gives, and it reads only while there is
  an excess. Skipping it when late would only have let garbage grow. It now finds the live pages beforehand, so a checkpoint visits 1,300 to 1,900 tables for it instead of 11,000.

## What it costs

| After the first minute | Before | After |
| --- | --- | --- |
| A follower's disk writes, MiB/s | 69 to 78 | 89 to 95 |
| Cores of the flush, compaction and checkpoint threads | 1.03 to 1.07 | 1.32 to 1.34 |
| Packs over their live bytes | 1.60 | 1.50 |

**Three times as many checkpoints cost followers about a quarter more bytes, and I did not reduce that.** A second's 99 MB were 33 of runs, 36 of merges, 24 of relocated leaves of bases, 6 of relocated runs and 1 of their parents.
The runs were 19 MB a second before, since a table's newest run is rewritten by each checkpoint. Followers repeat that policy, and the [other layouts](write-amplification.md) trade those bytes for runs to probe or for disk space.

The shared rate budget cut the bytes of merges from 49 to 37 MB a second, and from 39 to 35 with late merges deferred, between phases of one run. Its effect on a follower's device reads is not known. On 12 GiB, with 30,000 reads/s and no other load,
a run without it had 1.00 checkpoints a second for 150 s, and 0.75 to 0.78 device reads per read. The run with it shared its CPUs with a whole build, and had 0.44 to 0.76 checkpoints and 0.83 to 0.89 reads, so the two cannot be compared.

## What stands in the way

With `--busy-percent 75`, the other processes leave 2 CPUs of the 3.4 that the primary needs. It then accepted 36,000 writes a second, and published 0.3 to 0.35 checkpoints. The old build was not measured there.
In the chosen row above, the checkpoint thread alone takes 0.3 cores, and the three rounds of PUTs take 350 ms of each second. Building a checkpoint while the previous one uploads would be the next step.

## On an idle machine

`bench/run.py checkpoint-rate` alternated d15ec166 and 631b39cd on 32 AMD EPYC vCPUs, with one tenant and a history of 20 s. The primary's 8 CPUs were 77 to 80% busy, and no request failed.
This machine is faster than the one above, so the old build fell behind only a little in 80 s.

| | d15ec166, 80 s each | 631b39cd, 80 s each | 631b39cd, 14 minutes |
| --- | --- | --- | --- |
| Checkpoints a second; in the worst sixth of the run | 0.94, 0.94, 0.96; 0.77, 0.77, 0.85 | 1.00, 1.00; 1.00 | 1.00; 1.00 |
| Mean duration, ms | 989, 972, 957 | 683, 695 | 736 |
| Cores of the checkpoint, flush and compaction threads | 0.89, 0.86, 0.85 | 0.76, 0.79 | 0.95 |
| Bytes to a follower's disk per log byte | 2.8 | 2.7 | 3.4 |
| Unmerged MiB at the end | 1 to 3 | 77, 74 | 61, and level from the first sixth on |
| Read p99 at 1,000 reads/s, ms | 4.5, 2.9, 3.7 | 3.7, 5.3 | 4.0 |
