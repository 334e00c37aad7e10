# The router

**Problem.** A client of one follower waits for as long as that follower is paused, and a TCP balancer cannot help: it chooses a node per
connection, and cannot repeat a request. Every follower also cached the same hot rows. [The router](../docs/router.md) chooses a node per
request, so it has to keep the guarantees that one connection to one node had for free.

The figures here are of the first version. Later entries cover its [slow seconds](router-latency.md) and [affinity by tenant](router-affinity.md).

## Order within a connection

| Option | Outcome |
| --- | --- |
| One node per connection | Ordered, but without affinity, and a pipeline cannot leave a paused node |
| One read at a time, each `AFTER` the previous reply | A round trip per read of a pipeline |
| **Send at once, `AFTER` the last delivered position; repeat a reply that would go backward** | Built |

The first version repeated only the offending read. Its new position made the next reply go backward, and so on through the pipeline: under
overload the router added 26% to 75% to the requests. Now all outstanding reads are repeated once, on one connection, and a pipeline that is deep
or old stays on one node. At about twice the capacity it then added 3% to 5%.

A saturated thread also keeps pipelines together, since a split one costs a system call per node. Without that rule, pipelines of 16 reached
46% and 39% of HAProxy's reads per core.

## Detecting a paused node

Probes every 100 ms cannot keep a p99 of 5 ms: a quarter of the reads for 100 ms are 2.5% of a second's. So a late read causes a `PING`, which
needs no disk, and 2 ms without a byte on any connection eject the node. Under overload that ejected healthy nodes, whose `PING` waited behind
their backlog, and the router added 29% to the requests. The limit now grows by 50 µs per outstanding read.

We planned to send `WAIT 0` and go elsewhere if a node lacks the position. But after a write every follower lacks it for a moment, so each
refusal would cost a round trip. The read waits and is hedged instead. In exchange, such waits count as that node's latency.

## Writes

A write that was sent is never sent again unless it was refused. Answering `INDETERMINATE` 250 ms after another node took the term made 4 of 40
planned switchovers visible, because the old primary was still answering. With 1.5 s none of 40 was. A silent primary does not get that time.

We assumed that a new term fences a write that is still on its way to the old primary. The [promise audit](promise-audit.md) promoted that primary
again before its partition healed, and the delayed write overwrote a later, acknowledged one. `CLIENT TERM` now binds each write to one term.

## Hedging and ejection, each by itself

A virtual machine with 8 CPUs, d59d12c: `bench/router.py faults --followers 2 --data-mib 3072 --read-rate 6000 --bench-option write-rate=1500
--seconds 3 --warmup-seconds 3 --separate-device`, with `--faults` and `--paths` as below. The worst second's p99 in ms, in three alternating
rounds. The null server's was 2.6, 0.13 and 0.20.

| Path | Paused | Stopped for 20 ms in every 40 | Shares one CPU with a busy loop |
| --- | --- | --- | --- |
| Direct | 3423, 3053, 3171 | 512, 21, 26 | 51, 3.0, 4.3 |
| HAProxy 2.6 | 2261, 2329, 2264 failed reads | 26, 25, 24 | 5.8, 4.0, 4.5 |
| Router with neither | 2802, 2751, 2802 | 3.6, 12, 7.6 | 4.7, 2.0, 3.0 |
| Ejection only | 1.6, 0.77, 0.89 | 5.8, 4.5, 4.1 | 2.5, 1.8, 2.6 |
| Hedging only | 0.76, 0.90, 1.6 | 1.4, 1.5, 1.3 | 1.5, 1.7, 6.8 |
| Both | 0.93, 1.0, 11 | 1.5, 1.4, 1.4 | 1.3, 1.4, 1.6 |

Either one hides a pause. Hedging is better for short stalls, and ejection added nothing measurable to it here. It stays for the reads that are
not hedged: those of deep pipelines, and those beyond the budget.

## Every fault on one machine

The aim was no failed read and a p99 below 5 ms in every second. **The first was met at these rates, and the second was not.** The worst second's
p99 in ms, in each round:

| Fault | 32 CPUs, 4 followers, 48,000 reads/s | 8 CPUs, 2 followers, 12,000 reads/s |
| --- | --- | --- |
| None | 4.9, 2.0 | 2.1, 0.82, 1.3 |
| Paused | 67, 22 | 2.1, 1.2, 1.1 |
| Cut off | 5.9, 23 | 1.3, 0.96, 3.6 |
| Slow | 1.4, 3.9 | 4.4, 2.2, 4.4 |
| Throttled | 1.4, 12 | 5.1, 4.9, 2.0 |
| Killed | 1.5, 1.7 | 2.0, 1.8, 1.8 |
| Rolling restart | 2.6, 6.4 | 4.2, 8.7, 10 |
| Empty | 7.0, 797 | 12, 2.9, 4.7 |

The first column is `bench/router.py faults --read-rate 12000 --seconds 3 --warmup-seconds 5 --separate-device` on an idle AMD EPYC, d59d12c. There,
direct connections had 3,037 ms when paused, 3,020 when cut off, 9.2 when slow, and 38,686 failed reads when killed. HAProxy failed 4,781 reads in
a pause, and the null server had 0.17 ms. A third pause through the router had 271 ms, and two with only hedging or only ejection had 0.9.
The second column is the command of the previous section, on fa8de3d.

The cause of the outliers was not found. The followers share a device and the store, and in an earlier run the latency rose on all of them at once
while one refilled its cache, which no routing hides. The device also limits the rate: at 100,000 reads/s (03e40b3, one round) the worst second without a fault had
24 ms, and 1,481 reads failed in the pause and 55,855 beside the empty follower.

## Separate machines

`bench/fleet.py machine full-copies --path PATH --data-mib 2048 --read-rate 500 --sessions 16 --write-rate 200` on eight virtual machines with 2 CPUs,
and one for the primary and the store. Their CPUs were up to 90% busy. At 4,000 reads/s each they were saturated, and reads failed without any fault. Two rounds:

| | No fault | Killed | Paused | Slow | Cut off | Empty | Rolling restart |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Failed reads, direct | 20, 29 | 2975, 2942 | 2569, 2602 | 0, 0 | 27, 25 | 550, 523 | 4161, 4213 |
| Failed reads, HAProxy | 3, 3 | 50, 50 | 890, 1022 | 0, 0 | 750, 818 | 51, 45 | 272, 303 |
| Failed reads, router | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Worst second's p99, router, ms | 26, 29 | 86, 74 | 40, 33 | 58, 32 | 26, 22 | 86, 63 | 78, 76 |
| The same of the bare network | 25, 26 | 94, 76 | 28, 28 | 44, 21 | 42, 19 | 75, 60 | 88, 101 |

## Failover and overload

| `bench/router.py failover` | Slowest write, primary killed | Paused |
| --- | --- | --- |
| 32 CPUs, 10,000 writes/s, 03e40b3 | 2,186 ms | 2,723 ms |
| 8 CPUs, 1,500 writes/s, fa8de3d | 2,215, 1,997, 2,090 ms | 2,487, 2,374, 2,433 ms |

In two runs of `bench/router.py overload --seconds 6` (32 CPUs, d59d12c), at three times a capacity of 104,000 and 120,000 reads/s, the router added 4.3% to
the requests. The fleet served 73% and 57% of its capacity. The last second with a p99 above 5 ms ended 1.6 and 2.6 s after the overload, so one run missed the
aim of 2 s. One run with direct connections had 75% and 0.6 s.

## Affinity by itself

`bench/router.py steady --followers 8 --data-mib 3072 --memory-mib 256 --read-rate 3000 --bench-option write-rate=750 --warmup-seconds 120`, on 8 CPUs, a2bd93e:

| Path | Device reads per read | Busiest follower's load over the mean | p99, ms |
| --- | --- | --- | --- |
| Direct | 0.807, 0.729, 0.732 | 1.00 | 4.1, 3.9, 5.1 |
| Router without affinity | 0.776, 0.779, 0.759 | 1.01 | 30, 38, 17 |
| Router | 0.570, 0.564, 0.558 | 1.11 | 27, 24, 18 |

By the medians, that is 27% fewer device reads than without affinity and 23% fewer than direct, **short of the aim of 30%**. The machine had fewer CPUs than
busy processes. One follower per table should save more, but nobody would have its rows in memory when it fails.

## Cost

`bench/router.py cost --seconds 3 --warmup-seconds 1`: each proxy on one of 32 CPUs, d59d12c.

| | HAProxy | Router | Ratio of the medians |
| --- | --- | --- | --- |
| 1,000 reads per CPU second, no pipelines | 35.2, 35.1, 35.3 | 30.6, 30.1, 32.0 | 87% |
| With pipelines of 16 | 505, 583, 527 | 329, 336, 339 | **64%** |
| p99 in ms at 20,000 reads/s; direct: 0.18 | 29, 95, 1.1 | 0.70, 3.1, 0.96 | |

The aim was 70%. One round on 03e40b3 had 91% and 77%. At 20,000 reads/s both proxies use over 80% of their CPU, so the p99 mostly shows
queueing. In a profile with pipelines on a loaded machine, three quarters of the router's time were in the kernel. It makes 0.024 allocations per get.

## Mistakes

- The router of `fstore cluster` first took the port below `--base-port`, which belonged to whatever ran beside it.
- The history checker attributed a routed read to the follower that its session was configured for, and applied that node's rules.
  Two overloaded runs failed a check before this was fixed. Their messages were not kept, so the cause is inferred. Three later rounds of every
  fault at 60,000 reads/s on two overloaded followers (54b642b) passed all checks, and so did one with 0.4.0.
- The first runs offered 40,000 reads/s to each of four followers on one device, which saturates at about 80,000 reads/s. Direct connections failed too.

## Thresholds in version 0.6.0

The [manual](../docs/router.md) describes the effects. These are the exact rules for reads, writes, trust and memory.

**Affinity.** Rendezvous hashing gives each [tenant](../docs/tenants.md#which-tenant-a-request-belongs-to) two preferred followers, the same in all routers
of a zone, so the followers' memories hold different rows. The first gets about nine tenths of its reads, and the second enough to cache the hottest
rows. A tenant with over 1/128 of the reads is divided by table, and those reads go to whichever of the two has fewer, which evens out the load.
`ROW.MGET` goes by its first table. A follower that is absent for under 2 minutes keeps its tenants, and the other one of each pair serves them.
Without a router, the same reads cause about twice the device reads: size the disks for that.

**Load.** The choice between the two is random, and also favors the one with fewer outstanding reads and the higher *weight*. A node's weight falls
while over a tenth of its replies are late, down to 1/256. A restarted node has a tenth of its share 1 s after it is ready, and most of it after 3 s.
Its weight is also at most its `warm_percent`.

Affinity is only a preference. Reads go to other followers if both preferred ones are slow, or have over twice the others' load. For tenants with
few reads, the second rule moves at most a tenth of all reads, because their rows are not cached elsewhere. A hot table can use all followers.

**Overload.** A node is *full* once it reports that its reader threads or sockets have no idle time, and even its quickest replies are 0.75 ms late.
A slow network or store alone therefore limits nothing. The router then limits the reads that it has outstanding there, and sends the rest to followers that are not full.
If all have been full for 50 ms, it also uses the primary and the unready followers of its zone, as long as about 99% of their replies are in time. So a primary adds capacity only if it has the
pages in its memory or on its disk. A backlog behind a disk, a peer or the store is not moved to the primary.

The fleet is overloaded once the latency of reads has grown for half a second, and all followers are full or a short read of a client that keeps sending has taken 300 ms.
The router then refuses the excess at once with `UNAVAILABLE the nodes are overloaded`, so that the reads that it accepts stay fast. Behind a disk, a peer or the store, it keeps them
at about 20 ms, or at the lowest latency that leaves three quarters of the throughput. As [on a node](../docs/tenants.md#overload), it refuses only connections that keep sending without waiting for replies.
It gives each tenant an equal share, without their weights. A node at 1.5 times its limit gets no reads of such connections at all.

**Hedging.** A read is *late* after twice the 95th percentile of its kind on the median node, and at least 1 ms beyond the round trip. That limit takes 0.35 s to double, so a stall does not raise it.
A late read is also sent to another node, the first answer counts, and the other attempt is cancelled. A read that a node refuses for overload is repeated once on another; one that a
tenant's limit refuses is not. Hedges and these repeats share a budget of 5% of the reads, plus 20 a second and a burst of 256 per
thread, so an overload is not multiplied. The refusals of a single slow node are repeated regardless, unless the others have a backlog too. A read that waits for a future position is never late.

**Ejection.** A paused node closes no socket. After a late read the router sends it `PING`, and ejects it if no connection delivers a
byte for 2 ms, for four round trips, for twice its recent pauses of up to 10 ms, and for 50 µs per outstanding read. Its reads are repeated elsewhere, outside the budget, and it returns once it answers a probe in time.
At most a third of the nodes are ejected at once, except those that are silent for 250 ms. Ejections restart a read at most twice. Reads on a lost connection are repeated too, at
most three times.

**Other repeats outside the budget.** A repeat needs no budget if its cause is particular to one node, which means that the other node is not full, and has not
recently failed in the same way or refused a read for overload. That applies to a read that a node refuses for an unreadable page, and to the reads of a stream that delivers nothing for 250 ms.
If such a read waits for a proof or a future position, it moves only from a `lagging` node. The first attempt continues, so a long read finishes.
A read whose `WAIT` a stopping node has shortened continues to wait on another.

**`MAXSTALE`** holds when the node produces the reply. The router checks it again at delivery, so that its own queues do not extend the bound. A reply that has waited in the router, or that arrives over 50 ms later than the node's round trip allows, needs a
`TOPOLOGY` report that proves the bound for its position. Reports cannot always prove less than 350 ms plus two round trips. So for replies that arrive without a silence of 50 ms, it suffices that they prove
that much, and that no node, asked every 10 ms, has reported a higher position for longer than the bound or 50 ms. Otherwise the read is repeated. It gets `STALE` after three such replies, and after one in a snapshot, or if that was
too old on arrival and the budget does not cover its pipeline.

| Event | Reply |
| --- | --- |
| No primary answers, or it refuses because its role is changing | The write waits up to 3.5 s for one, or 10 s in the first 10 s of a planned switchover, and then gets `UNAVAILABLE`. It is never `READONLY`. |
| The connection is lost, the primary is silent for 3 s, or another one has the term and the old one is silent or sends no reply for 1.5 s | `INDETERMINATE`. The router never sends that write again. |
| Only the primary has lost the store, is not stopping, and has not replied for 3.5 s; or one stream is silent for the primary's `--write-timeout` plus 0.5 s | `INDETERMINATE`, likewise |
| A write has waited for the successor of a killed or silent primary, those 3.5 s have passed, and the connection has transferred nothing for 250 ms. After another change, the wait counts toward `--write-timeout`. | `INDETERMINATE`, likewise |
| Those 3.5 s have passed, and the router is still sending the write to the successor, as on a slow link | `UNAVAILABLE` |
| The connection is lost before the end of the write has left the router, or a stopping node reports that it has not received it | The write is sent once more, and then gets `UNAVAILABLE`. |
| A write is still queued when an earlier one of its connection times out | `UNAVAILABLE` |
| A write is refused, and a later one of its pipeline is not | `UNAVAILABLE`, since a repetition would reorder them |

Without the store, that chain has to start at a seed. All threads share it. A starting router uses the database that most of its reachable seeds belong to, and none
in a tie. The chain starts again at a seed, or at a node that restarts with its address and `--store`, with the same database id, no lower term and a `--store` that a trusted process has had, once every trusted process that serves reads has ended, or has been silent for 30 s.
For a seed with a higher term, 30 s without a proof of freshness suffice, or a reported staleness of 3 s if the seed replaces a primary that has ended.
A duplicate under the same URL passes these checks. Restart the router after replacing the database, or changing `--store` on all nodes at once.

A connection starts no further request at 1,024 reads or 2 MiB of them and their replies, 8,192 writes or 16 MiB, or 256 KiB of unsent
replies. The reply that it gets next is always admitted, so any request within the [limits](../docs/commands.md#limits) finishes. Later ones wait on the node, unless that stops: then those of writes are admitted up to the buffer limit.

Each thread has an equal part of `--client-buffer-limit`. Above it, a connection that holds over 64 KiB proceeds only in its turn, which passes among the tenants, or in a reserve of half
that part. A tenant may hold twice what remains free up to the reserve's end, and five times with connections of up to 1/12 of the part. These start requests of up to 1/32 of it; the others start only writes of up to 16 KiB, and get the replies to their writes, in parts as these arrive. If the primary fails inside such a reply, the connection is closed. Their hedges are cancelled, so that only one node keeps a reply for them. One that transfers less than 1 MiB in 5 s is closed, unless its input waits for its turn, [as on a node](../docs/commands.md#client-memory). Above twice the limit, the largest are closed, except those that are receiving a write's values. A thread can therefore hold
twice its part, plus three copies of one request or transaction, plus one stream's window (256 KiB to 4 MiB) for each such receiver.
