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
refused. Now nothing is shed for 5 s, and until 30 s only a backlog that is about to time out.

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

**Open.** On such connections, tenants within their share wait as long as the others, 100 ms at p99 with 250 connections per
thread, and a read that cannot start within 25 ms is refused whatever its tenant. A scan copies a large value in one piece.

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
one more for its turn. Receiving at the start of the turn would halve that, and was not tried.

With four threads at 30,000 reads/s, pauses of the process for 0.1, 0.3 and 1 s refused nothing. Of three restarts at 40,000 reads/s,
about that machine's capacity with cold caches, two refused nothing; one fell 3.3 s behind and then refused 50,000 reads.

## The store

The readers' limit moved from the client's four threads to one fair queue, where a request can still be dropped. It obeys
status 503. Slow growth that ended once the limit had quadrupled oscillated, and 75% of the requests were throttled in
simulation; slow growth for a second after each reduction gives under 5%.

Background requests keep their own limit. Fills wait for the primary's grants, not in a local queue, so a shared queue would
not stop misses from displacing them; they lower the readers' limit instead.

## Mechanisms before and after

Memory and fills have their own entries.

| Resource | Before | After | What remains, and why |
| --- | --- | --- | --- |
| CPU | 7: turn quota, saturation test, short turns, overload mark, open-loop test, load meter, deferred descriptors | 5 | Turn queue, for fairness. Open-loop test, so that pipelines get backpressure. Standing-backlog test, so that stalls refuse nothing. Fair rate, because a refusal at the disk has used half of a read's CPU. Start delay, which bounds the latency. |
| Store | 9: four limits on readers or background requests (client twice, prewarming, fills), the prewarmer's own, newest first, shedding time, queue time, congestion test | 5 | The readers' limit and queue; its cap while prewarming; no prefetch beyond 8 times the limit, which is backpressure; the limits on background requests and on prewarming, which protect other nodes' log writes |
| Disk and peers | 12 were removed | 9 | The fair queue, device depth, choice of copy, hedging, stall detection, reconnection, reply memory, fetch windows and the write pause; see [the miss path](miss-path.md) |
| Log | 7 were removed | 9 | Its fair queue, shares of the overlay, write credits, early refusal, the segments in flight and their spacing, the early cut, slices, the full-store gate and the checkpointer's budgets; see [write isolation](write-isolation.md) |
| Backoff | 4, one with jitter | 2 | One with jitter, and the pack filler's, whose delay is also its state |

The named constants of the first two rows did not fall: 28 before and 39 after, in `admission_control`, `load_meter`,
`store_source` and `miss_throttle` and in their successors. The CPU's rules grew as the store's shrank. Constant durations in
all of `src`, without the router, rose from 185 to 217.

`session_overload_test` first allowed the flood's admitted reads 100 ms, and they took 132 to 160, because a read queues once per level of its tree. The limit
became 250 ms and the warm-up 5 s instead of 4, with no change to the product.
