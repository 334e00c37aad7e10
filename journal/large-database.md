# Serving 4 TB from eight followers

4 TB ran on 242 machines, with no wrong answer among those that were checked. **The rate and the p99 were missed:** the machines carried an eighth of the reads for
30 minutes, with a p99 of 120 to 350 ms in the median second. The runs found eight bugs. The plan comes first below, then [the results](#trial-on-28-machines).

## The question

4 TB was [imported once](performance-0.2.0.md#data-size), as random rows, and read by one follower without a disk cache at 1,000 reads/s. One machine can index a
terabyte only with padded rows, which give few packs and no realistic hit rate. So this remains open, and only many machines can answer it:

> With 4 TB of JSON rows, and so about 200,000 packs on a distributed store, do eight followers keep 40,000 reads/s each, a flat lag and their p99 through merging,
> collection and machine failures, with log nodes and routers?

The available machines have 4 GiB of memory per core, at most 8 cores, and about 22 GB of free disk whatever their size. They can install nothing. Their network is a
tunnel in user space, which carried about 60,000 answers a second per machine and delays first packets in clusters of over 256 machines. The budget is 800 core-hours.

## Measured inputs

| Input | Value | Source |
| --- | --- | --- |
| Stored bytes per byte of JSON rows | 0.41 | 2 GiB became 877 MB in 106 packs |
| Import per core, without the store's CPU time | 230 MB of rows a second | The same load |
| SeaweedFS on a machine of one core, writing locally | 34 to 73 MiB/s | [An earlier run](scale-out.md#the-store) |
| SeaweedFS's master | 550 PUTs a second | The same run |
| History of a reader; of the writer | 51 bytes per read; 36 per write | 200,000 reads and 65,000 writes |
| Checking them | 0.7 µs per read; 1.3 µs per write | The same histories |

## Machines

4 TB are 1.63 TB in 195,000 packs. Forty minutes of writes add about 13 GB of log and up to 70 GB of packs.

| Role | Machines | Cores each | Why |
| --- | --- | --- | --- |
| SeaweedFS's master and filer, and later the writer | 1 | 8 | The master took four cores in the earlier import |
| Primary, and a promotable standby | 2 | 8 | 20 GiB of memory, which is 0.5% of the rows |
| Storage, which also imports | 110 | 1 | 19 volumes of 1 GB each: 2.2 TB for 1.72, without replication |
| Followers | 8 | 8 | 20 GiB of memory, and 19 GB of the cache |
| Clients, each with a generator and a router | 8 | 4 | They record 4.3 GB of history each |
| Log nodes | 3 | 2 | |
| Cache-only nodes | 110 | 1 | With the followers' disks 2.35 TB, which is 1.4 times one copy |
| **All** | **242** | **346 in all** | |

| Choice | Alternative | Reason |
| --- | --- | --- |
| SeaweedFS | MinIO | On machines of one core MinIO failed 98% of the reads, and it ignores conditions after a read error. |
| One cached copy | Two, as the manual recommends | Two take 200 cache nodes and 332 machines, which exceeds the 256 of the network and costs 25% more. With one, the reads of a node that is cut off, about 0.6% of all, go to the store. |
| Separate client machines | Readers beside their follower | A router sends 7 of 8 reads to other machines. With the peer reads, a shared machine would handle 100,000 messages a second. |
| A gateway on each machine | One gateway | It would carry all 1.63 TB twice. Conditional PUTs through two gateways are slow, but only one node competes for a term at a time. |
| A fixed schedule with kept disks | A controller | As in [the fleet benchmark](fleet-benchmark.md#design). A run that starts too early can be stopped and repeated without a new fill. |

## Planned time and cost

| Step | Cores | Minutes | Core-hours |
| --- | --- | --- | --- |
| Trial of all steps on 20 machines, with 40 GB | 65 | 20 | 22 |
| Start the first 112 machines, copy the programs, start the store | 126 | 8 | 17 |
| Import. A machine needs 160 s of CPU time for its rows and up to 430 s for storing 15 GB; the largest shard has a quarter more. The master needs 6 minutes. | 126 | 15 | 32 |
| Start the other 130 machines | 346 | 5 | 38, with their fee |
| Fill the caches, at an assumed 12 MB/s each | 346 | 20 | 115 |
| Bare network, 5 minutes of warm-up and 30 of measurement | 346 | 36 | 208 |
| Check every answer, and collect the records | 346 | 5 | 29 |
| **All** | | **109** | **461** |

The remaining 339 core-hours pay for one more measurement on the filled caches (237), or for a fill that takes an hour longer. If the fill is under 25% after 10 minutes,
stop and find the cause on a small cluster.

The measurement has six phases of 5 minutes: no fault, a power loss of the primary, one of a log node, a restart of a follower, a follower with an empty disk, and a
cache node that is cut off for 2 minutes. The summary has the failed reads, the median and worst second, lag, memory and catch-up times of each phase. For the whole run it
has the p99 of each minute, the share of the answers that was checked, and the p99 of null servers under the readers' load.

## Risks, most likely first

1. **The network may not carry the rate.** A follower's machine receives 40,000 reads a second and sends about 30,000 to its peers. Eight peers were enough to
   [saturate such machines](fleet-benchmark.md#with-holdings), and with 117 fewer requests share a message. The trial should find the highest rate; then report that rate as a miss.
2. **The fill rate is a guess.** The primary limits downloads by their effect on its log writes, and SeaweedFS's writes are slow and erratic.
3. **A cache of 118 members has never run.** Each tells every other what it holds, and each reader thread connects to all.
4. The index takes 7 GB of each follower's memory and loads from peers, so the warm-up may be too short.

## Rehearsal

```sh
bench/run.py large bundle
bench/run.py large rehearse --data-mib 512 --storage-machines 3 --followers 2 --cache-nodes 3 --disk-mib 300 --volume-mib 20 \
  --memory-mib 256 --read-rate 500 --write-rate 200 --network-seconds 5 --fleet-arguments="--sessions 10" --directory "$(mktemp -d)"
```

It takes four minutes, and uses only Python's standard library and the bundle. It kills and repeats the commands of the primary's and a log node's machine in place of a power
loss, and pauses a cache node in place of cutting it off.

- The first attempt failed because importers started before the primary had created the database. They now wait for it.
- A starting primary needs 31 s for its store check on SeaweedFS. A standby does that check at its own start, which is why the plan has one.
- Each importer's packs went to its own machine's volumes, as intended.

## Trial on 28 machines

60 GB of rows on 6 storage machines, 2 followers, 2 clients and 12 cache nodes, at 40,000 reads/s per follower. It took 21 core-hours.

| Run | Answered per follower and second | Note |
| --- | --- | --- |
| Null server, on a machine with 72% steal time | 13,000 to 31,000 | That machine was replaced |
| Null server, on the others | 40,000, with a p99 of 15 to 750 ms | |
| Direct, one run | 38,000, with a median of 30 to 260 ms | Half of the reads need a peer, and the tunnel is near its limit |
| Through routers, two runs | **4,000 to 20,000** | The followers were half idle, and the routers refused the rest |

- **The router took the network's jitter for a queue,** lowered its limit to the minimum, and then sustained its own overload. Every earlier test had run on loopback. See [the router's links](router-links.md).
- A wrong guess was that idle virtual CPUs wake too slowly. Polling for 5 ms before a halt changed nothing.
- SeaweedFS created volumes late, so importers wrote to other machines and volumes exceeded their limit by half. They are now created in advance. The filer then had no volume for its own log, and got a server for it.

## The runs at 4 TB

The machines were those of the plan, except that clients had 6 cores and disks 20,000 MiB. Steal time was 2 to 58% on the followers' machines and up to 78% on the
cache nodes', and changed from minute to minute. **The database had no history,** because the script inherited the tests' default. That is fixed, but was not run again. Each row is one run.

| Step | Planned | Measured |
| --- | --- | --- |
| Import of 4 TB, which are 1.635 TB in the store | 15 minutes | 9.5 minutes, at 4.3 GB/s |
| Fill of 118 empty disks to 99% | 20 minutes | 4.6 minutes, at up to 8 GB/s |
| Loading the catalog of 16,000 tables | | 0.4 to 1.6 s |
| Opening a disk cache of 13 GiB; its 250,000 hot pages | | 4 ms; 1.9 s |
| All machines | 461 core-hours | 475, with the trial and three runs instead of one |

### At 40,000 reads/s per follower

The commit was a8cbd76d with the router's fix 06cfbe31. Four of the eight client machines could not get 40,000 answers a second from a null server. The tunnel of a follower's machine
is one thread, and was 80 to 93% busy at about 25,000 requests to peers a second. With 117 peers and 8 threads, requests hardly ever share a message. The followers
served about 75,000 reads/s in all. Clients got 28,000 of those in time, and 80% of their reads timed out.

So the network, which was the plan's first risk, decided the rate. A fleet of eight large disks has 7 peers instead of 117, and was not available.

### Thirty minutes at 5,000 reads/s per follower

The same commit, with 10,000 writes/s and 20 schema changes/s. The whole fleet had just restarted, and two followers had empty disks. The bare network's
median was 10 ms at this rate, and its p99 36 ms in the median second and 219 in the worst. A routed read that needs a peer crosses it twice.

| Five minutes with | Failed of 12 million reads | p99 of the median second; the worst, in ms | Failed writes | Cause of the failures |
| --- | --- | --- | --- | --- |
| No fault | 661,315 | 937; 5,000 | 0 | The first two followers to become ready got all reads |
| A power loss of the primary | 1,659,919 | 354; 5,000 | 129,782 | The same, and a takeover of 12.2 s |
| A power loss of a log node | 1,599 | 250; 5,000 | 0 | None failed at the fault. Writes paused for 75 ms, and for 67 when it returned. |
| A follower's restart | 39 | 236; 1,929 | 0 | |
| A follower with an empty disk | 2,498 | 241; 5,000 | 0 | Not examined. Its packs were covered after 93 s, and its disk was filled after 136. |
| A cache node that is cut off for 2 minutes | 569,946 | 306; 5,000 | 93,784 | Half a minute earlier, the primary's machine stopped reaching the store and then its followers, for an unknown reason. That takeover needed 7.8 s. |

- The worst generator's p99 by minute, from the start of the warm-up, was 5033, 5033, 5033, 5033, 1275, 1107, 927, 5033, 5033, 2248, 1132, 604, 570, 1929, 2315, 877, 1032, 2785, 675, 759, 646, 663, 2449, 830, 629, 864, 822, 5033, 5033, 906, 768 and 1493 ms. A failure counts as 5 s.
- In the quietest 12 minutes, 418 of 29.6 million reads failed, and the median was 27 ms. The primary published 715 checkpoints in 740 s. Followers were at most 3 checkpoints
  behind in 99.9% of the samples, and at most 385 ms stale in 99%.
- 60% of the reads needed a peer, and 1 to 2% went to the store because their only copy took over 200 ms.
- A follower's memory grew to 18.6 GiB of its 20, as the cache filled. The primary's stopped at 20.2 GiB, and a cache node used 260 MiB.
- Neither restarted follower became ready within its 5 minutes.
- **Only 4% of the answers were checked:** the 3.5 million reads of the writer, with no violation. The check of the other 78 million had not finished after 3 minutes, and I
  deleted its input by starting the next run. It takes about 20 µs per read on these machines, not the 0.7 that I had planned with.

### What it found

| Bug | Evidence | Change |
| --- | --- | --- |
| The router's limit collapses under jitter | The trial | It limits only nodes that report saturation |
| After that change, an overload behind peers was not shed | 80% timeouts; 250 ejections per router | A backlog of reads that wait for pages counts too, and a node whose links deliver stays in use |
| Readiness was a cliff | Two followers got 55,000 reads/s while six that were 91 to 96% warm got 250 each | While much of the fleet warms, half-warm followers count as ready |
| An unready primary got a follower's share of the reads | Its checkpoints took 12 s, and writes 2 s | It ranks last |
| Routers probed the 110 cache nodes | `INFO` | They are ignored |
| The index was loaded in one batch of 64 pages at a time | Each batch waited for its slowest peer | 32 tasks load 4 pages each |
| A takeover listed every pack | 5.6 to 11.6 s from the claim to the first write | See below |
| The warning about slow reads named all 117 peers | The log | It names the four slowest |

I first suspected the takeover's queries of 118 nodes, and then SeaweedFS's conditional PUTs. A log of each request showed over 150 pages of the listing of `history/`, which has 6 objects.
The client sent a `start-after` that precedes the prefix, and SeaweedFS then ignores the prefix. With a few thousand packs nobody had noticed. Such a key is no longer sent.

### After the fixes

The commit was 27de1a82, and the standby also had the listing's fix. The run took 400 s, again after a restart of the whole fleet, and the network was quieter: its p99 at 1,000 requests/s was 14 ms, against 30 to 56 before. So the
comparison shows that the failures have ended, and does not measure the gain of any one change.

| Measure | Before | After |
| --- | --- | --- |
| Failed reads while the fleet warms, and in the next minutes | 960,000 of 18 million | 1 of 10.8 million |
| Prewarming of a follower, under load | 458 to 721 s, to 7 GiB | 202 to 279 s, to 6 GiB |
| Median; p99 of the median second, once warm | 27; 235 ms | 10; 115 ms |
| Answered in time of 320,000 reads/s | 28,000 | 112,000 |
| Of the rest, refused instead of timed out | 12% | About 75%, after a median of 1 s |
| From the primary's power loss to a new primary | 12.2 s | 6.7 s |
| Answers checked | 4% | All 15.2 million of the regular readers, with no violation. Those of the added overload were not recorded. |

**The failover is still slow here.** The PUT of the seal got no reply for 5.4 s. My guess is that SeaweedFS waited for a lock of the gateway that lost its power. The new primary's
machine then timed out on the store and briefly on the log nodes, and 55,000 reads and 78,000 writes failed. That was not examined further.

Another 30 minutes would have cost 265 core-hours and missed the rate and the p99 for the same reason, so I did not run them.
