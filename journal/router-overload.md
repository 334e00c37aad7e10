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

Those figures precede the next section. The cost is that a cold primary is no longer warmed by the excess. The first 0.6 s of an overload still queue, with a p99 of 360 ms, because a stall or a step in the load should fail no read.
With a store that takes 150 ms or more, the first seconds of an overload lose up to 70% of the throughput while the target rises.

## With real processes

`bench/run.py router-half-fleet --seconds 8` on an idle machine, one run each. The figures are ranges over the seconds from the third after the loss:

| | Served, of the survivors' capacity | p99 of answers, ms | Of refusals |
| --- | --- | --- | --- |
| Before | 107% | 133 to 956 | 107 to 232 |
| With the changes above | 113% | 10.5 to 34 | 0.6 to 26 |

A real primary is not uniformly slow. It had some pages in memory, so its weight settled where a tenth of its reads were late. Each of those took the hedge delay of about 8 ms plus the follower's queue,
and delayed its connection. That was found with one follower on a busy machine, where the generator's own delay had a p99 of 1.2 to 2.8 ms. One run of six seconds each:

| Change, cumulative | Median, ms | p99 of each second |
| --- | --- | --- |
| None | 3.0 to 4.1 | 8.3 to 21 |
| A late read halves a spare node's weight | 3.2 to 3.4 | 6.2 to 9.1 |
| All sheddable reads are refused at 1.5 times the limit, not twice | 2.9 to 3.4 | 6.1 to 10.5 |
| The limit aims at a delay of 0.75 ms, not 1.5 | 2.3 to 2.6 | 5.5 to 7.4 |

Three later runs of similar code had 5.3 to 16 ms, so that machine cannot show whether 5 ms is met. A target of 0.3 ms, or refusing at the limit itself, gained nothing there. Halving for every late read starved
a quick primary in virtual time, because its first burst is always late. So a burst counts once.

At 4 TB the excess had also saturated the primary's network, and raised the median write from 12 to 929 ms. A backlog without a saturated follower now does not go to the primary. That was tested only in virtual time.

## Reads that wait for a failover

They delay only the later requests of their own connection, as `ReadsThatWaitForAFailoverDelayNoOtherConnection` checks. The reads behind them used to count as a backlog of their node,
which lowered its limit for all connections. That wait is now subtracted. The benchmark had `LATEST` on every connection, so its worst second of 570 ms said nothing about the other reads.

With `--options-by-session`, plain reads still waited for up to 680 ms, and some got `BEHIND`. The primary replied to a write before it sent the batch to its followers. If it failed in between, the router had
delivered a position that no follower had, and every read of that tenant waited for the successor. The primary now sends first. Five failovers at 3,000 writes/s then failed no plain read; before, one of six failed 65.
