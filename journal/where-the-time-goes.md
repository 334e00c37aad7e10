# Where the time goes

## The questions for many machines

1. One machine's device ends at 75,000 reads/s, so it [cannot carry](peak-workload.md) even two followers at the peak, or eight at the usual rate. With a device and 4 CPUs for each of eight
   followers, where does a read's time go, what gives way first at the peak, and is resource use flat for an hour with faults? That takes 13 machines with 86 cores.
2. The [runs at 4 TB](large-database.md) recorded latencies, but not what the machines did meanwhile, and had no history. Which resource limits each phase, and why are the last machines last?
   That takes the same 242 machines, for about 220 core-hours.
3. After the changes that the first tables led to: does the router shed an overload at 4 TB as quickly as it does in virtual time, and what have eight followers gained at the peak? That takes both clusters again, for about 190 core-hours.

`bench/run.py timeline` [records and reports](../docs/benchmarking.md#where-the-time-goes) the figures: the kernel's counters of every machine each 2 s, and each node's histograms of what its reads waited for.
All machines are virtual, with AMD EPYC cores whose speed differs by up to a factor of 2. Their network is a tunnel that uses their own cores. Each row is one run.

## The main job at full size

4 TB of JSON rows in 16,000 tables on SeaweedFS, with the default history, eight followers, 110 cache nodes, three log nodes and a router beside each generator. There were 10,000 writes/s and 20 schema changes/s.
The commit was 9cc27982 for the import, and then 84569d29 with the change of ef891304. All 24 million answers were checked, and none was wrong.

| Phase | Measured | The limit, and how it is counted | Half; 90%; the last | Time up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Import, by 110 machines of one core | 438 s | 300 s: the CPU time that they used, spread evenly. Without the store's share of it, 140 s. **1.5 times the limit** | 307; 342; 438 s | 96% computing: 44 for generating and packing rows, and 45 in the store. 4% steal time, 0.3% idle. The disk was 1% busy, and no rows crossed the network. | Of the last three, two had slower processors (35 MB/s against 49), and one had 30% more rows. |
| Filling 118 empty disks with 1.6 TB | 430 s | 105 s: 13.9 GB for each, on one core that is 46% busy at 62 MB/s. **4.1 times**, and 2.4 at the 90% | 220; 256; 430 s | 31% sending, in the tunnel; 14% computing, 8 of them in fstore; 16% steal time; 1% disk. 37% idle, of which about a third is the first 30 s, while the download budget grows. | A slower machine: 39% steal time, and 5% idle. The two before it had 16 and 23%, and got 47 MB/s. |
| Until the followers are ready | 392 s | The fill's 105 s. **3.7 times** | 391; 392; 392 s | 77% idle | Waiting for others. All eight had their own disks filled after 183 s, and 99% of the packs had a copy after 278 s. They then waited for that slowest machine. |
| 5,000 reads/s per follower, for 120 s after 240 s of warm-up | Typical read 6.1 ms; slowest 1% 55 ms. None failed. | One bare round trip to the follower, and for 62% of the reads a second to a peer. A null server's took 4.4 ms in the same seconds, and 12.7 at the p99. **The median is at the limit, and the p99 is 2.1 times two round trips** | | The mean read took 12.3 ms in its router: 7.2 on the network to the follower and back, 4.3 for a peer's page, 0.5 behind earlier requests, 0.25 for a proof, 0.12 for the store and 0.17 computing. Followers were 57% idle. | Peers: 1% of the reads waited 25 to 50 ms for one. 0.2% gave up on the only copy, and took 57 ms from the store. |
| The primary loses its power | 1.4 s until there is a new one. 1,237 reads and 15,495 writes failed. | 1 s of silence, and three PUTs | | 1.0 s waiting for the timeout, 0.4 s for the store | The failed reads had `MAXSTALE 1000`. |
| **40,000 reads/s per follower**, for 60 s on a new hot set | **120,000 of 320,000 reads/s were answered.** The rest were refused or timed out. | The network. A follower's machine ends at about 57,000 packets/s, and this rate needs about 130,000, by extrapolation. The bare network's median rose to 124 ms. | | The mean read took 1,165 ms in its router: **836 behind earlier requests** on the follower, 6 for a peer, 2 for the store, 2 for a proof and 0.09 computing. Followers were 39% idle. | Overload that is shed too late. Reads also spilled to the primary and filled its network, so the median write took 929 ms instead of 12. |

The second and third rows start at the same time. The median and p99 are those of the median second.

## The full rate, on 12 GiB

Only a smaller database fits the followers' own disks, and so keeps reads off the tunnel. Eight followers have 4 CPUs, 1 GiB and a device each, and their generators use the machine's other 4 CPUs.
The commit was 9cc27982, with three log nodes and the default history.

| Phase | Measured | The limit, and how it is counted | Half; 90%; the last | Time up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Filling 8 empty disks with 5 GB each | 29 s | 8 s, at the 630 MB/s that one machine's tunnel was seen to carry. **3.6 times** | 21; 29; 29 s | 67% idle, 12% steal time, 10% sending and 5% in fstore. The device was 26% busy. | 15 and 23% steal time, against 12 |
| 40,000 reads/s each, for 60 s | Typical read 0.22 ms; slowest 1% 1.8 ms, and 212 ms in the worst second. None failed. | 0.04 ms of CPU time, and for a third of the reads a device read. The device's own p99 was 1 to 2 ms. **Under twice the limit** in the median second | The followers' p99 over the whole run with its warm-up: 9.8 ms; 1,183; 1,183 | Of a mean of 0.43 ms in the node: 0.14 for the device, 0.15 behind earlier requests and 0.04 computing. Machines: 46% computing, 10% steal time and 44% idle. | Steal time. During the warm-up one machine lost up to 65% for 6 s, and its follower refused 42,468 reads. |
| The peak: 82,000 reads/s each, and 50,000 writes/s | Typical read 20 ms; slowest 1% 652 ms. **6% failed.** | 4 CPUs. Readers need 2.8, the other threads 0.65, and interrupts 0.45. | | Of a mean of 45 ms in the node: **38.5 behind earlier requests**, 1.1 for a proof, 0.4 for a peer, 0.3 for the device and 0.03 computing. A follower's CPUs were 1 to 7% idle, and its device 81% busy. | The CPUs are full, so every stall leaves a backlog. The disks also fell behind; see below. |

## What follows from it

- **At the usual rate the machines mostly wait,** for the device or the network, and the read takes under twice what those allow. At 4 TB the network decides everything: 62% of the reads need a peer, because no
  machine here has more than 22 GB of disk. With 117 peers, requests hardly ever share a packet. That is the test machines' limit, and only eight large disks would remove it.
- **At the peak the machines are busy,** so each must get less to do: [reads](peak-workload.md), adoption and proofs.
- **Beyond capacity, nearly all of the time is a standing queue,** in both runs. Load must be shed sooner, and never onto the primary.
- **The tail of a cold start is one slow machine.** With one copy of each pack, nobody else takes over its share. The two copies that the manual recommends would hide it, but did not fit these disks. That was not tried.

## The disks fell behind at the peak

A follower's disk had as little as 85% of its packs after 100 s, and the share was still falling. 6 to 9% of the reads then went to peers, which costs both ends more CPU time.

My first guess was the disk's writer, which has one request in flight and pauses after each. A trace showed it idle: the device spent 7% of its time on writes.
The cause was the [pacing of fills](flight-recorder.md#pacing-fills). An adoption that is short of CPU time skips checkpoints, so it gets more packs at once than it can wait for. Those became ordinary
backfills, which are limited to 32 MiB/s while reads are slow, and the writes bring 65. Such packs are no longer paced.

| After 100 s at the peak | Packs on each of the eight disks | Reads that needed a peer | Failed reads |
| --- | --- | --- | --- |
| Before, two runs | 87 to 100%; 85 to 100% | 5.7%; 6.3% | 6.3%; 6.7% |
| After, one run | 95 to 99% | 2.1% | 8.2% |

So the disks keep up, but no more reads were answered. The last run had more steal time, 6.2% against 6.0 and 3.9, and the runs did not alternate.
The very first run put the followers on the CPUs that also handle the tunnel's interrupts, and failed 17% of its reads.
In a run of an hour, the disks [still fell behind](peak-soak.md).

## Again, after the changes

Commit 027d0f8e sheds overload in the router sooner, and has a faster commit path and primary. **These machines were much slower:** the bare network's p99 was 63 ms instead of 13, and the same build needed 66 to 91 µs
of CPU time per read instead of 42. So only the alternating runs compare the builds.

**The run at 4 TB was spoiled.** I kept the first run's schedule, so the reads began while 8% of the packs had no copy. The writer then timed out on the store as it started. So there were no writes, and no answer was checked.

| Phase at 4 TB | Measured | The limit | Half; 90%; the last | Time up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Import | 632 s | About 350 s, as above | 362; 419; 632 s | 95% computing, 5% steal time | Two slower processors, and one that also had 30% more rows |
| Fill | 616 s | About 140 s, as above | 338; 476; 616 s | 26% sending, 13% computing, 16% steal time, 42% idle | One had 57% steal time. The other two were 29 and 44% idle, and by then also served reads; what they waited for was not recorded. |
| 5,000 reads/s per follower | Typical read 15 ms; slowest 1% 171 ms. 16 of 4.8 million failed. | The null server's 19 and 63 ms, for each of two round trips | | Of 32 ms in the router: 13 on the network, 13 for a peer and 4 behind earlier requests | Peers |
| 40,000 reads/s per follower | 90,000 of 320,000 reads/s were answered | The network again, at 60,000 packets/s. Its bare median was 220 ms. | | Of 409 ms in the router, 112 were behind earlier requests. Before, it was 836 of 1,165. | 0.4% of the reads timed out, against 14% before. The primary's machine received 24 MB/s instead of 91, though there were no writes. |

On 12 GiB, at the usual rate, no read failed and all answers were checked. The typical read took 0.49 ms, and the slowest 1% 5.0 ms in the median second and 638 in the worst, with 12% steal time.
The peak overloaded both builds, and also their primary:

| Three alternating runs of 60 s at the peak | 9cc27982 | 027d0f8e |
| --- | --- | --- |
| Failed reads, % | 58, 49, 60 | 50, 46, 49 |
| Checkpoints a second | 0.08, 0.05, 0.10 | 0.25, 0.10, 0.10 |
| Steal time, % | 14, 10, 12 | 19, 9, 6 |

The difference is within what the steal time can explain. The two clusters cost 263 and 215 core-hours.

## What stands in the way

| Goal | Obstacle | The measurement that shows it |
| --- | --- | --- |
| The full rate at 4 TB | These machines' network, and their disks of 22 GB | A follower's machine stops at 57,000 to 60,000 packets/s with a third of its CPU time idle |
| The peak on four CPUs | CPU time, half of it in the kernel, and device reads that rise to 0.8 per read under scattered writes | The table above, and [what a busy reader spends](busy-readers.md) |
| A checkpoint every second on a busy primary | Its threads handed over one table at a time, and did all due merges. That has been [fixed](slow-checkpoints.md) since. | They waited twice as long as they ran |
| A commit within 1.5 times the roofline | A write waits for half a sync and then for its own | [390 µs on a shared device](commit-latency.md) |
