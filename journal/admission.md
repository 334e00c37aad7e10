# One admission mechanism that knows tenants

**Problem.** Each resource had its own limits, and none knew a tenant. At 2.4 times its SSD's capacity, a follower refused
nothing and half of its reads timed out: the backlog waited in input buffers and sockets, where no queue saw it. With 100
connections against one, a tenant got 100 times the other's CPU. [Read overload](read-overload.md) has the earlier design.

Unless noted, figures are single runs of `bench/ssd.py overload --data-mib 3072 --memory-mib 384 --threads 1 --bench-option
read-rate=4000 write-rate=1000` on a virtual machine with 8 CPUs, 5 to 10 s each. The flood and the other tenants have 250
connections each, all on the one reader thread. Capacities vary by up to 40% between runs there.

## The order: start-time fair queueing

Deficit round robin needs a quantum for each resource, and a tenant without a backlog waits for a whole round. With start
tags, it goes first, and a cost can be charged after the fact, as a turn on the CPU needs. The first version advanced the
virtual time only to the tag that it served. Among 2,000 tenants nearly every request is a new tenant's, so the time stood
still and everyone else starved: refusals on a saturated disk took 1,100 ms instead of 15.

## Who decides that there is overload

| Option | Outcome |
| --- | --- |
| Each queue, when its youngest request stays old | Rejected on paper. Under fair queueing the youngest is always young. By tenant, the age rises while the backlog of a stall drains, since the busiest is served last. And no queue can tell 250 closed-loop pipelines from overload. |
| Deadlines alone | Every read then takes the whole timeout |
| **The reader thread, from its open-loop sessions' unfinished work** | Built. It sets one bit in the request, and a queue refuses such a request after 2 to 10 ms, without any state. |

The test for an open loop is the earlier one, because only the growth of a backlog distinguishes it. Refusals hide that growth,
so a mark expires: after 2 s, and then every 60 s. Each expiry delays the flood's own reads by about 0.5 s.

A start was first exempt for 2 s. But a cold node under full load stayed behind for 4 s, and 60,000 to 90,000 reads were
refused. Until 30 s, only a backlog that is about to time out is now shed. [Stalls](#stalls-are-not-overload) has the later changes.

## The CPU

Charging each request to its tenant would end nearly every pipeline's turn at the busiest merchant. So a turn is charged
to one flow, and only in iterations of the loop that exceed 0.1 ms.

| Step | Effect |
| --- | --- |
| Turns queue by tenant; the disk's queue is still first in, first out | Others' p99: 1.0 ms beside 463,000 cached gets/s; 22 ms beside SSD gets, 66 ms beside SSD scans |
| A fair disk queue, and work that follows a fetch counts against the queue's budget; not measured apart | 2.3 and 3.8 ms |
| A late read is refused whenever its session did not wait for the CPU | SSD gets at 3×: refusal p99 from 263 to 65 ms, with a longer warm-up too |
| Congestion from 2 ms of delay and 32 KiB of useful work per turn | 64% of the capacity for cached scans, 39% for SSD gets: the rest went to system calls |
| From 8 ms and 64 KiB, and one receive per turn | 129% and 81%, but later runs of the scans gave 75% and 61%. Kept, although it costs the 5 ms on shared connections. |
| Large values are copied in slices and decoded on the fetch thread | Others' p99 beside 16 MiB values: 73 ms; 54 ms with the first alone; 4.3 ms with both |

The hard case is the shop mix itself at three times its capacity, where every connection carries all tenants:

| Wrong guess | Symptom | Now |
| --- | --- | --- |
| A lone request can queue under its tenant | Every connection was soon trapped in the busiest merchant's queue: 40% served, timeouts | A connection that mixes tenants is its own flow |
| A burst allowance of 1 MiB is small | Times 2,000 tenants it lasted seconds | At most half a second of the fair rate |
| Reads from before the mark drain quickly | They held their connections at one tenant's share | They are cancelled |
| An admitted read's later fetches can each be a new tenant | In simulation, the other tenant's worst latency rose from under 30 to 55 ms | They stay in their tenant's queue |
| Or share a second queue of the tenant | First fetches were no longer slowed by them: 307 instead of 132 ms | The same |
| Every read of a tenant over its share is refused | 57% served, since the busiest tenants have the cached rows | A cached get is served; with a weight of 100 for the marked connections' queue, 122% |

On such connections, tenants within their share still waited 100 ms at p99; see [one round](#one-round-per-request). A scan copies a large value in one piece.

Queued turns wake their clients one by one. A node's only busy tenant is therefore exempt, but an `INFO` poll first counted as a
second one: pipelined gets on one core fell to 0.76 times the rate of 20042d8. Without such commands, they reach 0.86 to 0.97 times.

Under Callgrind, at saturation, the functions for turns, tenants, sampling and the slow log take about 90 of a pipelined
get's 3,400 user-space instructions, and 250 of an unpipelined one's 5,550. That includes the earlier accounting of work.

## Result

Three alternating runs of 20 s, with `--threads 2 --warmup-seconds 8` and 8,000 reads/s of the others:

| Flood | Others' p99, ms: 20042d8 | d755ab8 | Flood served, thousand/s: 20042d8 | d755ab8 |
| --- | --- | --- | --- | --- |
| `burst` | 1.5-2.0 | 0.7-2.2 | 16 | 16 |
| Cached gets, closed loop | 11-13 | 1.4-2.1 | 667-905 | 635-733 |
| SSD scans, closed loop | 34-52 | 2.9-3.8 | 9.4-12.2 | 9.2-11.5 |
| SSD scans, 3× | 26-132 | 4.0-4.5 | 8.5-16.9, up to 5 s late | 8.0-9.7, or 75 to 86% |

The flood's refusals had a p99 of 83 to 127 ms, which misses the goal of 50: a request waits one round of the queue in its socket, and
one more for its turn.

With four threads at 30,000 reads/s, pauses of the process for 0.1, 0.3 and 1 s refused nothing. Of three restarts at 40,000 reads/s,
about that machine's capacity with cold caches, two refused nothing; one fell 3.3 s behind and then refused 50,000 reads.

## Stalls are not overload

On a busy machine, a follower with a capacity of 130,000 reads/s was paused for 0.3 s at 40,000 reads/s, and then refused 3,153 reads. Its counters,
sampled every 0.2 s, showed the second and the last cause; the others were found on paper.

| Cause | Change |
| --- | --- |
| Only open-loop sessions counted towards the backlog. They are recognized one by one, so their sum can grow while the true backlog shrinks. | All sessions count |
| In the first 0.2 s after the pause it answered 15,000 reads/s, and after a restart it needs over a second to reach 40,000. An interval of 0.4 s took that for overload. | The backlog must stand for 2 s, and only the second one is compared |
| One refusal extended the overload by a second, and the disk's queue refuses a sheddable read after 2 ms, which happens at any load | It takes one refusal per 16 served reads |
| After a restart, two of four threads had nearly all the work | [Connections move with their backlog](connection-migration.md) |

A rise in the arrival rate would tell most floods from stalls sooner. It was not built: it is a second rule, and takes a cold node's first load for a flood.
The price of one rule is that a real flood's first 2 s are late. The fair queues protect other connections meanwhile.

**A wrong guess** was that prefetching lowers the goodput. Each session prefetched 128 requests, and the disk serves the busiest tenant last, so replies
started late, but little work was lost. With pipelines of 256, one run each served 158,000, 154,000 and 171,000 reads/s with no limit per thread, 256 fetches
and 64; the p99 of the answers around a restart was 856, 810 and 713 ms. A limit of 512 unanswered prefetches per thread was kept, for that small gain and because a
connection can move only when its prefetches have finished.

## One round per request

Single runs of 4 or 5 s, with 250 flooding connections on one thread. Each cell is the p99 of refusals in ms at three times the capacity, with the steps above it.

| Step | Cached scans | SSD scans | SSD gets | Shop mix |
| --- | --- | --- | --- | --- |
| Before | 97 | 149 | 428 | 126, and 1,971 for answers |
| A turn first receives what has arrived while it was queued | 51 | 149 | 579 | 789 |
| Reads that a turn has started or refused finish without another; shares replace the fair rate (not measured apart) | 49 | 27 | 63 | 256 |
| A cached get that is served over its tenant's share is not charged | 34 | | | 112 |
| A turn may do 256 KiB, and one of a mixed connection needs only 24 KiB of useful work | 37 | | 33 | 63; 44 with 63 connections |
| The shares' step is divided among the tenants that have reached theirs | | | | 6.0 with 63 connections |

The slow log showed the second cause: a connection went to the end of the turn queue after each page fetch, with refusals waiting behind the read.

The fair rate was a feedback loop, and oscillated when one read cost as much as three turns. Now all tenants may do the same work, which
rises only when a turn that has not waited would otherwise refuse a read. So the CPU is not idle while reads are refused, and nothing has to converge. At first it
rose by whatever that read needed. The busiest merchant then refilled the allowance of hundreds of others at once, and their burst took 40 ms to serve.

Halving the useful work per turn for a single tenant's flood, with shorter delays, gave 32 instead of 51 ms on cached scans, but served 73% of the capacity instead of 84%.

**Open.** A round takes about 0.1 ms per overloaded connection of the thread, and every tenant on those connections waits for it. A refusal also waits for the
admitted reads before it on its connection, so behind store misses it has the store's p99.

In three of six later runs of the shop mix, some reads took over 1.5 s or timed out, and the 6 ms above did not recur. The cause was not traced. Probably a few
connections were never recognized as open-loop: a blocked send resets the detector, and a backlog that has reached 64 KiB during the 2 s cannot grow again.

## The store

The readers' limit moved from the client's four threads to one fair queue, where a request can still be dropped. It obeys
status 503. Slow growth that ended once the limit had quadrupled oscillated, and 75% of the requests were throttled in
simulation; slow growth for a second after each reduction gives under 5%.

Background requests keep their own limit. Fills wait for the primary's grants, not in a local queue, so a shared queue would
not stop misses from displacing them; they lower the readers' limit instead.

Deleting the other limits was tried with `bench/cold_cache.py saturated --followers 3 --read-rate 15000 --write-rate 3000 --data-mib 1024 --memory-mib 2048
--disk-mib 256 --duration-s 25`, in three alternating runs:

| Limits | Warm after, s | Reads refused | Write p99, ms |
| --- | --- | --- | --- |
| All | 8.0-9.3 | 0 | 151-169 |
| Without the prewarmer's own | 8.0-9.7 | 0 | 151-167 |
| Also without the readers' cap during prewarming, and the stop of prefetches | 24-26 | 287,000-336,000 | 566-617 |

The prewarmer's limit gained nothing with eight followers either, in two runs. It stays for a case that was not measured: on a slow link the background limit falls to 4,
and adoption would then queue behind 104 prewarming requests. Deleting it needs a fair queue in the store client. So the store has three limits, not one.

## Mechanisms before and after

Memory and fills have their own entries.

| Resource | Before | After | What remains, and why |
| --- | --- | --- | --- |
| CPU | 7: turn quota, saturation test, short turns, overload mark, open-loop test, load meter, deferred descriptors | 5 | Turn queue, for fairness. Open-loop test, so that pipelines get backpressure. Standing-backlog test, so that stalls refuse nothing. Shares, because a refusal at the disk has used half of a read's CPU. Start delay, which bounds the latency. |
| Store | 9: four limits on readers or background requests (client twice, prewarming, fills), the prewarmer's own, newest first, shedding time, queue time, congestion test | 5 | The readers' limit and queue; its cap while prewarming; no prefetch beyond 8 times the limit, which is backpressure; the limits on background requests and on prewarming, which protect other nodes' log writes |
| Disk and peers | 12 were removed | 9 | The fair queue, device depth, choice of copy, hedging, stall detection, reconnection, reply memory, fetch windows and the write pause; see [the miss path](miss-path.md) |
| Log | 7 were removed | 9 | Its fair queue, shares of the overlay, write credits, early refusal, the segments in flight and their spacing, the early cut, slices, the full-store gate and the checkpointer's budgets; see [write isolation](write-isolation.md) |
| Backoff | 4, one with jitter | 1 | `Backoff`. It also replaced two that the first count had missed: the prewarmer's, and the one for a primary of another database. |

The named constants of the first two rows did not fall. `admission_control`, `load_meter`, `store_source` and `miss_throttle` had 28. Their successors,
with the fair queue, had 42 at first and have 38 now; the limit on prefetches is one more. Constant durations in
all of `src`, without the router, rose from 185 to 217.

`session_overload_test` first allowed the flood's admitted reads 100 ms, and they took 132 to 160, because a read queues once per level of its tree. The limit
became 250 ms and the warm-up 5 s instead of 4, with no change to the product.
