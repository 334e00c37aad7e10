# Where the time goes at the peak

Commits d15ec166 (0.5.0) and 84a30de4 alternated three times on an idle machine with 32 AMD EPYC vCPUs and one virtual disk. Each merchant is a tenant (`tenant-depth=2` on all nodes), the history is the default one, and no answer was wrong.
The second commit has the changes to [adoption](adoption-cost.md), [checkpoints](slow-checkpoints.md), [overload](overload-recovery.md), fills and [polling](polling-beside-log-nodes.md), and a new compiler profile.
[Another table](where-the-time-goes.md) covers 4 TB.

**Adoption takes half as long, but a follower with 4 CPUs still cannot carry the peak, and fails no fewer reads there.**

## Results

| Scenario | Measure | d15ec166 | 84a30de4 | Target |
| --- | --- | --- | --- | --- |
| `peak --followers 1`, 30 s: 87,000 reads/s in all | Failed reads, thousands of 2,600 | 686, 401, 82 | **461, 461, 800** | 0 |
| | Median, ms | 106, 9.2, 1.5 | 28, 22, 136 | |
| | Adoption's first phase, ms | 890, 863, 842 | **520, 517, 548** | 300 |
| | Device reads per read | 0.77, 0.70, 0.64 | 0.59, 0.59, 0.59 | 0.6 |
| | Steal, % | 0.8, 0.1, 0 | 1.0, 0.2, 4.3 | |
| The same with `read-rate=40000` | p99, ms; no read failed | 7.1, 8.2, 2.8 | **7.0, 4.7, 24** | 2 |
| | The worst second's | 13, 12, 7.4 | **13, 6.4, 121** | 5 |
| | First phase, ms | 844, 843, 730 | 480, 511, 510 | |
| | Device reads per read | 0.75, 0.73, 0.70 | 0.67, 0.67, 0.67 | |
| | Steal, % | 1.0, 0.4, 0 | 0.9, 0.1, 6.0 | |
| `ssd --phases shop --data-mib 6144`, 30 s | p99, ms | 0.62, 0.56, 0.55 | 0.57, 0.55, 0.67 | 1 |
| | The worst second's | 0.84, 0.73, 0.73 | 0.71, 0.70, 1.2 | 5 |
| | First phase, ms | 471, 412, 420 | 214, 203, 216 | |
| `recovery`: 60 s at 1.5 times the closed loop's rate, then 20 s at 70% | Served in the overload, thousand reads/s | 64, 80, 81 | 77, 83, 89 | |
| | The same in % of that rate | 110, 104, 113 | 118, 115, 125 | 90 |
| | Most checkpoints behind | 2, 2, 1 | 1, 1, 1 | 2 |
| | Lowest coverage of the disk, % | 100 | 100 | |
| | Afterwards: the last second with a failed read | 2, 3, 20 | 1, 1, 1 | 10 |
| | The median second's p99, ms | 12, 37, 171 | 5.1, 3.2, 3.3 | |
| | The last second with a p99 of 5 ms or more | 20, 20, 20 | **20, 15, 19** | 10 |
| Four followers under 45,000 scattered writes/s, 20 s, with the log nodes on a tmpfs | Failed reads, thousands | 37, 0, 0 | **28, 0, 12** | 0 |
| | p99, ms | Failed, 8.9, 1.5 | **Failed, 558, failed** | 5 |

No rate was found at which every second of the peak stays under 5 ms: 40,000 is too high for both builds. The run of 10 minutes was not made, since 30 s already fail.

An earlier series on another such machine had one tenant, and an earlier state of the changes. It answered nearly all reads of the peak, with a p99 of 554, 249 and 388 ms before, and 207, 352 and 150 ms after.
Whether the tenants or the machine make the difference was not separated.

## The threads at 87,000 reads/s

Seconds per second, as the median of the three runs. *Waiting* is runnable without a CPU, summed over the threads of that name. The rest of a thread's time is sleep.

| Follower, 4 CPUs | d15ec166: running | Waiting | 84a30de4: running | Waiting |
| --- | --- | --- | --- | --- |
| Four readers | 3.02 | 0.84 | 3.06 | 0.84 |
| Control: the log and proofs | 0.29 | 0.31 | 0.29 | 0.29 |
| Adoption | 0.20 | 0.62 | 0.18 | 0.23 |
| Warm | 0.11 | 0.27 | 0.11 | 0.29 |
| Fetch | 0.09 | 0.20 | 0.06 | 0.20 |
| Downloads and disk writes | 0.06 | 0.11 | 0.08 | 0.08 |

| Primary, on 20 CPUs with the store and the log nodes | d15ec166: running | Waiting | 84a30de4: running | Waiting |
| --- | --- | --- | --- | --- |
| Four readers, with their polling | 1.69 | 0.19 | 2.81 | 0.05 |
| Control, with its polling | 1.00 | 0 | 0.99 | 0 |
| Flush | 0.52 | 0.22 | 0.53 | 0.16 |
| Checkpoint | 0.24 | 0.06 | 0.23 | 0.04 |
| Compaction | 0.05 | 0.04 | 0.05 | 0.03 |
| Adoption and warm | 0.15 | 0.05 | 0.16 | 0.04 |
| Reads from the store, and fetch | 0.03 | 0.06 | 0.17 | 0.18 |

[Each step of adoption](adoption-cost.md#each-step-beside-its-limit) stands beside its limit in that entry.

## The limit, and what stands in the way

A read of this mix needs [about 23 µs](miss-cpu.md#accounting), or 2 cores at this rate. The readers take over 35 µs per read, and the other threads 0.7 cores, so all four CPUs are busy and each reader waits for a fifth of the time.
The changes shortened adoption's wait, but took only 0.03 cores from those threads. The readers' profile is flat.

These are open, and none has been traced:

- **Whether the peak has become better or worse is not established.** The ranges of the failed reads overlap, and the worst run had 4% steal. On an idle Intel machine, single runs failed 457,000 reads with d15ec166 and 26,000 with the new build.
  The primary's reads from the store rose in the table above. I guessed that the follower hedges more disk reads to it, but a run with `--no-peer-hedging` had them too, and failed 189,000 reads.
- **Four followers on one device** fail reads without the log nodes on that device too, so those are not the whole cause. The new build was slow in all three runs, and the old one in one. With the log nodes on the device, an earlier
  state of the changes failed reads in three runs of three, and d15ec166 in two. The flight recorder blames fills.
- **Single seconds exceed 5 ms** at 70% of the closed loop's rate.
