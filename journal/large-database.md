# Serving 4 TB from eight followers

**Status: planned and rehearsed on one machine. It has not run on separate machines.** Every figure for 4 TB below is an estimate.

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

## Time and cost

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
