# The router under overload

## The problem

The [first design](router-links.md#overload) missed its goal in two runs with real processes.

| Run | Result |
| --- | --- |
| Half of the followers lost at 80% of the fleet's capacity | The p99 was 90 to 143 ms, and refusals took up to 158 ms. |
| Three times the capacity, at 4 TB, behind slow peers | Refusals took a median of 1 s, and a quarter of the excess timed out. |

Its tests in virtual time had passed, but they had one router thread, evenly spaced reads, equal tenants and a primary as quick as a follower. `RouterOverloadTest` has four threads,
Poisson arrivals, 2,000 tenants with Zipf's distribution and exponential service times. It reproduced both failures at once.

## Causes

| Cause | Evidence in virtual time | Change |
| --- | --- | --- |
| The primary took reads until it was full, and one that waits for the store never is. A pipeline that had moved there stayed. | A quarter of the reads went to a primary with a delay of 100 ms. The p99 was 210 ms. | Late reads shrink a spare node's share to one read at a time, and then to none until probes have raised its weight. |
| A late read was not hedged to a full follower. | With the first change, one connection stayed on the primary and fell 4.6 s behind. That is probably also why skipping a slow primary had failed before. | A read on a spare node is always hedged. |
| A tenant within its share was admitted however full its node was. 2,000 tenants may be 8,000 reads ahead. | The p99 was 67 ms even with a quick primary. | At twice a node's limit, all sheddable reads are refused. |
| The limit was at least 8 per thread. | 32 reads of 100 µs are a queue of 3.2 ms. | It is at least 2. |
| A pipeline drained to leave a full node, and its next reads were neither started nor refused. | No refusal for up to 5 s, with latencies of up to 16 s | A sheddable read is refused instead, which drains the pipeline too. |
| A backlog without a busy CPU set the limit once, to 250 ms, and it then grew until the next backlog of 1 s. | Latencies swung between 0.3 and 2 s. | See below. |

## The limit for a backlog behind peers

A refusal waits for the earlier reads of its connection, so it is only as quick as the admitted reads.

| Option | Result |
| --- | --- |
| The node reports a backlog | Not built. Requests to peers queue in the network, where the node cannot tell them from a slow network either. |
| A target of twice the lowest recent latency | Rejected on paper. Each router measures the queue of the others as its base, so the targets rise without end. |
| The limit is the reply rate times a target latency, for each thread and node | Threads entered that state at different times. One without a limit kept the node's queue at 500 ms and starved the others, whose targets then rose. Latencies reached 9 s. |
| **The same, with one target per thread, for as long as the thread is overloaded** | Chosen. All threads start at 15 ms, and all nodes are limited together. |

A fixed target would collapse the throughput of nodes that read from the store. So the target rises while the throughput is under three quarters of its peak in this overload. Two versions of that rule
sustained their own overload. With a peak that decayed by 1% per period, the throughput followed it down to 3% of the capacity. With a constant peak, up to a fifth of the reads were still refused
at 90% of the capacity. The target now also rises if the peak would cover the refused reads.

## Results in virtual time

| Case | Before | After |
| --- | --- | --- |
| 1.6 times the capacity, with a primary that takes 100 ms: p99 of answers; of refusals | 204 to 218 ms; 103 to 112 | 4.4 to 5.0 ms; 0 |
| There, reads served per second, of the followers' 20,000 | 26,000 | 20,000 |
| Twice the capacity of all three nodes, 10 ms away: p99 of answers; median of refusals | 2 to 16 s; 2 to 8 s | 24 to 30 ms; 6 ms |

The cost is that a cold primary is no longer warmed by the excess. The first 0.6 s of an overload still queue, with a p99 of 360 ms, because a stall or a step in the load should fail no read.
With a store that takes 150 ms or more, the first seconds of an overload lose up to 70% of the throughput while the target rises.

## Reads that wait for a failover

They delay only the later requests of their own connection, as `ReadsThatWaitForAFailoverDelayNoOtherConnection` checks. The reads behind them used to count as a backlog of their node,
which lowered its limit for all connections. That wait is now subtracted. The benchmark had `LATEST` on every connection, so its worst second of 570 ms said nothing about the other reads.
