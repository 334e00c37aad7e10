# Checkpoints every 6 s in a long run

**Problem.** In an hour on 13 machines, a primary made a checkpoint only every 4 to 8 s. It got 50,000 rows/s on 16,000 tables and 12 GiB, of which 77% were updates of uniformly chosen rows, and none were appends.
With the peak workload's appends it had kept one a second for 100 s. **The cause is narrowed down, but not proven, and nothing was changed.**

## What that run recorded

| Seconds | Checkpoints/s | Written to the store; read from it, MB/s | The primary's cores | Unmerged, MB |
| --- | --- | --- | --- | --- |
| 0 to 20 | 0.85 | 85; 56 | 2.5 | 6 |
| 20 to 40 | 0.65 | 99; 35 | 2.7 | 21 |
| 60 to 80 | 0.25 | 78; 41 | 2.6 | 143 |
| 140 to 160 | 0.15 | 86; 44 | 2.6 | 1,140 |

- The rate never reached one a second, and fell as merges and relocation began. There was no backlog of writes at first, and the bytes per second stayed constant. So a checkpoint's time grows almost in proportion to its rows, and one that is late makes the next one larger.
- It was not the store, whose machine was 75% idle, or the primary's device, which was 25% busy. The primary's machine sent 580 MB/s in the first 30 s, near the 630 that its network can carry, but only 430 once checkpoints were slow.
- Its 8 CPUs also ran the generator and the network's tunnel, and were 77% busy. The run has no times of single threads.

## On one machine

`bench/run.py write-rate --systems fstore --seconds 100 --data-mib 12288 --memory-mib 1024 --primary-option memory-cache=8GiB retention=40s snapshot-timeout=20s cache-dir=DIRECTORY disk-cache=16GiB --bench-option write-rate=50000
scattered-write-percent=50 cas-percent=20 append-percent=0 recent-write-percent=45` shows the same decline on a machine with a load of 70 to 80: 0.94, 0.88, 0.56, 0.56, 0.50 and 0.19 checkpoints a second, by 16 s. The last interval was also profiled.

| Threads, in 12 s near the end | Running | Waiting for a CPU |
| --- | --- | --- |
| Checkpoint | 0.23 | 0.45 |
| Each of the four flush threads | 0.15 to 0.17 | 0.38 to 0.42 |

The flushes take 10 to 14 µs per row, against about 6 for the shop mix, probably because the updates of the busiest tables now rewrite a leaf each. These threads have a low priority, and **wait for a CPU at least twice as long as they run.**
They also wait for each other: the checkpoint thread hands over each table singly, with at most 32 in progress, so each thread is switched 1,300 times a second, and a delay of either side stops both.
In 48 samples of 250 ms, the flush threads were idle in only four, so the uploads and the root's update were a small part.

That fits the long run, but it does not show that its threads waited so long on CPUs that were 23% idle. A second local run at normal priority met a load of 130, and shows nothing.

## Next steps

1. Run that command on an idle machine, and record each thread's run delay on the cluster.
2. Hand tables to the flush threads in batches, bounded by bytes.
3. When a checkpoint is late, leave its merges to compactions and relocate less. Today both grow with the checkpoint: merges in proportion to its rows, and relocation up to the bytes of the previous one.
