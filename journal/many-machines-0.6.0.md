# The soak and the run at 4 TB, for version 0.6.0

## The questions for many machines

1. [An hour at the peak](peak-soak.md) overloaded eight followers, and their disks fell ever further behind. The known causes have been fixed since, but one machine's device cannot carry two followers at that rate.
   What is the highest rate that eight followers carry under a sale's writes, and does anything degrade over an hour of it, with faults? That takes the same 13 machines with 86 cores, for about 130 core-hours.
2. The [last run at 4 TB](where-the-time-goes.md#again-after-the-changes) was spoiled, and had neither writes nor checked answers. Are the answers of this version right at full size, and where does its time go?
   That takes the same 242 machines, for about 260 core-hours.

All machines were virtual, with AMD EPYC cores. Their network is a tunnel that uses their own cores, and steal time moved between them from minute to minute. Each figure is from one run.

## The soak

**Memory, descriptors, objects and the disks' share of the packs were level for an hour. The service followed the steal time:** it failed up to 1.3% of the reads in the first five periods, and 15% while the primary's machine lost half of its CPU time.
So "nothing degrades" is shown for the resources, but not for the service.

The set-up was that of [the earlier soak](peak-soak.md), with a tenant for each merchant, a history of 20 s and a retention of 30 s. The default history would have needed 250 GB.

### Finding the rate

These runs had commit e0b71578, 50,000 writes/s, and one new connection for every 40 reads.

| Reads/s per follower | Seconds | Failed reads of each follower, % | Note |
| --- | --- | --- | --- |
| 50,000 | 45 | 0, 1, 4, 19, 29, 32, 40, 72 | 18% steal time. All 13 million answers were checked, and none was wrong. |
| 25,000 | 45 | 0 on seven, and 40 on one | That one had about half of its CPU time stolen |
| 35,000, with three machines replaced | 40 | 0 to 80 | The steal time had moved to other machines, including the primary's |
| 20,000 | 1,100, then stopped | Not recorded | **Checkpoints slowed to one every 10 to 15 s** after the first minute |

The last run was meant to be the soak. The primary's machine had 15 to 24% steal time, and sent 330 to 360 MB/s, of which its log to eight followers and three log nodes takes about 300. Its connections to the store had round trips of
18 to 70 ms, and retransmitted. Its flush threads were 90% idle, and 23 fetches of a checkpoint timed out. So I take the tunnel for the limit, but did not isolate it. The followers' disks kept at least 88% of their packs in the periods without a fault.

### An hour at 20,000 reads/s per follower and 25,000 writes/s

The commit was 4da67aa9. Each ten minutes had 180 s without a fault, and then the earlier soak's six faults. The highest values are of the ten minutes, and the others of those 180 s.

| Ten minutes from | 0 | 10 | 20 | 30 | 40 | 50 |
| --- | --- | --- | --- | --- | --- | --- |
| Steal time of the followers; of the primary, % | 25; 14 | 18; 6 | 16; 2 | 11; 3 | 6; 2 | 12; **51** |
| A follower's median memory, MiB | 1,219 | 1,220 | 1,220 | 1,221 | 1,222 | 1,226 |
| The primary's highest memory, MiB | 8,642 | 8,463 | 8,519 | 8,409 | 8,891 | 9,030 |
| A follower's median descriptors | 526 | 531 | 521 | 520 | 518 | 1,159 |
| The largest disk cache, GB | 10.0 | 10.5 | 11.6 | 12.2 | 11.7 | 12.7 |
| Highest count of objects | 2,116 | 2,338 | 2,429 | 2,455 | 2,009 | 2,180 |
| Highest size of the store, GB | 14.0 | 14.2 | 14.6 | 14.7 | 12.6 | 14.9 |
| Highest merge backlog, MB | 2 | 0 | 0 | 0 | 9 | 131 |
| Accepted writes a second | 24,985 | 24,984 | 25,021 | 25,026 | 25,015 | **12,979** |
| Failed reads, % | **1.2** | **1.3** | 0.04 | 0.01 | 0 | **15** |
| The median second's median; p99, ms | 1.7; 37 | 1.0; 37 | 0.9; 25 | 0.6; 21 | 0.4; 20 | 107; 497 |
| The p99 of a null server on another machine, ms | 39 | 26 | 25 | 21 | 19 | 12 |
| Checkpoints a second | 1.00 | 0.91 | 0.96 | 0.99 | 1.00 | **0.03** |
| A follower's median share of the packs, % | 100 | 100 | 100 | 100 | 100 | 100 |
| Reads that needed a peer, % | 1.7 | 0.9 | 0.5 | 0.4 | 0.1 | 6.5 |

The writer's own 20.3 million reads were checked, and none was wrong. The other readers' answers were not recorded, since their histories and the writer's would not have fitted the disks beside the caches.
A tenth of the reads have `LATEST`, which crosses the network, so the p99 is the network's.

- **The disks no longer fall behind.** Before, their share sank to 52% and 13% of the reads needed a peer. That run had four times the reads and twice the writes, so an hour of overloaded followers is still unmeasured.
- **A starved primary makes the followers fail reads.** From minute 46 to 54 its machine had 37 to 59% steal time. Checkpoints nearly stopped, the followers refused reads as overloaded, and one reached 1,792 MiB with a limit of 1,024.
  I infer that the overlay, whose limit came from the primary's 8 GiB, displaced their caches. That limit now follows the smallest follower, but this build lacked that fix. Two minutes after the steal time had fallen, 0.1% of the reads failed.
- **Checkpoints also slow down on a busy link.** In minutes 4 to 9 they came every 2 to 10 s. Once packs are old enough to be rewritten, the primary reads 60 MB/s from the store and writes 75, for 14 MB/s of log.
  In a trace of 15 s, each checkpoint's 1.7 s were mostly those transfers, while the tunnel's thread was 81% busy and the flush threads about 10%. A primary with a disk cache of its own was not tried.
- The largest disk cache grew by a quarter. The earlier soak's stayed between 12.7 and 14.1 GB, so it may only have been approaching that level.

## 4 TB

**All 10.9 million answers were checked, and none was wrong. But 6.4% of the reads failed at an eighth of the target rate,** where [the first such run](where-the-time-goes.md#the-main-job-at-full-size) failed none.
These machines had far more steal time. The two builds did not alternate, so a regression is neither shown nor excluded.

The commit was 111cd3e5, with the default history and a tenant for each merchant. There were 5,000 reads/s per follower through routers, 10,000 writes/s and 20 schema changes/s.
The reads began when the coverage had reached 100% and all followers were ready. Their warm-up had 120 s, half of the first run's.

| Phase | Measured | The limit, as in the first table | Half; 90%; the last | Time up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Import | 509 s | About 360 s: **1.4 times** | 378; 450; 509 s | 95% computing, 5% steal time | 7 to 19% steal time, and a fifth fewer bytes a second |
| Filling 118 empty disks | 603 s | About 135 s: **4.5 times** | 317; 462; 603 s | 40% computing and sending, 21% steal time, 37% idle | Two of the last three had 35% steal time |
| Until the followers are ready | 603 s | The same | 602; 603; 603 s | 76% idle | The last disk |
| 120 s without a fault | Typical read 213 ms. **305,038 of 4.8 million failed,** nearly all with `UNAVAILABLE`. No write failed, and their median was 21 ms. | Two round trips. A null server on a follower's machine took **102 ms** in the same seconds, and 283 at the p99. Before the load, that p99 was 16 ms. | | The mean read took 264 ms in its router. In a follower, 99 ms were behind earlier requests, 23 for a peer, 9 for the store, 2 for a proof and 0.24 computing. The followers' machines had **29% steal time,** and were 33% idle. | A standing queue in the followers' tunnels, at 40,000 packets/s |
| The primary loses its power | Writes failed in two seconds, 16,443 in all. The takeover took 0.5 s after the timeout. | 1 s of silence, and three PUTs | | | |

The followers adopted 1.0 checkpoints a second, and were at most 6 behind. Their memory had grown to 6 GiB of its 20, so the caches were still filling.

**Not explained:** a follower sent 8,600 requests a second to its peers for 4,400 reads, and received 37 MB/s from them. Only 42% of the reads waited for a peer, and hedges were negligible. The rest may be the warming of checkpoints,
the loading of the index, or probes. The first run's records no longer exist, so I could not compare that count.

On one machine, this version sends fewer such requests than 0.5.0. A follower with 64 MiB of memory and no disk read 300 MiB of rows from two cache-only nodes, at 1,000 reads/s, in two runs of 20 s each.
The small run does not reach the 1.9 requests per read, so those remain unexplained.

| Requests to peers per read | 0.5.0 | 0.6.0 |
| --- | --- | --- |
| At 1 write/s | 0.71, 0.75 | 0.59, 0.59 |
| At 2,000 writes/s | 0.84, 0.98 | 0.73, 0.73 |

The soak and its trial runs cost 145 core-hours, and this run 161.
