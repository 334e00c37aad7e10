# An hour at the peak, with faults

**Memory, descriptors, disk use, objects and the merge backlog were level. The service was not:** the followers were overloaded throughout, checkpoints came every 4 to 8 s, and the disks fell behind.

One machine's device cannot carry the peak, so this ran on the [13 machines](where-the-time-goes.md#the-full-rate-on-12-gib) of the fleet, with commit 84569d29 and the change of ef891304. The command was
`bench/run.py fleet machine full-copies` with `--followers 8 --follower-cpus 4 --log-nodes 3 --read-rate 80000 --write-rate 50000`, and the peak's other options as `--reader-option` and `--writer-option`.
It differed from the peak in three ways. There were no appends, so that the data keeps its size, and no users. The history had 30 s and the retention 40 s, because the store's machine had only 28 GB.

Each ten minutes began with 180 s without a fault. Then came a killed, a paused and a restarted follower, restarts of a log node and of the primary, and a follower with an empty disk.

| Ten minutes from | 0 | 10 | 20 | 30 | 40 | 50 |
| --- | --- | --- | --- | --- | --- | --- |
| A follower's median memory, MiB | 1,221 | 1,219 | 1,218 | 1,222 | 1,222 | 1,220 |
| The primary's highest memory, MiB | 8,954 | 8,870 | 8,852 | 8,813 | 9,034 | 8,828 |
| A follower's median descriptors | 596 | 616 | 545 | 576 | 551 | 598 |
| The largest disk cache, GB | 13.6 | 13.9 | 12.8 | 12.7 | 14.1 | 13.2 |
| Highest count of objects | 2,919 | 2,958 | 3,054 | 3,046 | 3,227 | 3,056 |
| Highest size of the store, GB | 19.8 | 20.0 | 20.8 | 20.8 | 22.0 | 20.9 |
| Highest merge backlog, MB | 1,148 | 966 | 285 | 323 | 338 | 224 |
| Accepted writes a second, of 50,000 | 46,400 | 46,000 | 47,900 | 48,200 | 47,700 | 47,800 |
| **Failed reads, %** | 38 | 27 | 25 | 22 | 25 | 25 |
| **Checkpoints in the first minute** | 40 | 6 | 14 | 13 | 13 | 14 |
| **A follower's median share of the packs, %** | 99 | 97 | 91 | 70 | 63 | 52 |
| Reads that needed a peer, % | 2.7 | 4.5 | 7.1 | 8.8 | 11.3 | 13.4 |

The medians and the last row are of the 180 s without a fault. The failed reads include those that went directly to a follower that was down. Steal time on the followers' machines was 6 to 9%.
One log node's disk use was constant from the second ten minutes on. The writer's own 17.9 million reads were checked, and none was wrong; the other readers' answers were not recorded.
The highest count of descriptors was about 14,000 in every ten minutes but the first, and each time it returned to the median.

## What it shows

- **Overload sustains itself.** A follower without spare CPU time copies 45 to 75 MB/s of packs, and from minute 20 the checkpoints brought about 75. What it lacks it reads from peers, which takes more CPU time on both.
  Removing the [pacing of overdue packs](where-the-time-goes.md#the-disks-fell-behind-at-the-peak) was enough for a run of 100 s, but not for this. One such pack is copied at a time while reads miss the disk, which I suspect, and did not test.
- **A short run hides both this and the [slow checkpoints](slow-checkpoints.md),** which began after 40 s.
- In each of its first two terms the primary logged about 1,200 ended streams of followers, most often of the one whose disk was furthest behind. That was not examined.
