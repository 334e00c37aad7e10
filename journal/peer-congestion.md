# Peer reads on a congested network

## Problem

Eight followers with two copies and 40,000 reads/s each saturated their 8-core machines. The setup is that of
[the fleet benchmark](fleet-benchmark.md#with-holdings); the network is a tunnel in user space.

## Where the time went

`top` and `perf` on one of the faster machines, on 8bbf9fc. It sent 18,300 requests a second and served 21,000.

| | Cores |
| --- | --- |
| Reader threads | 3.0 |
| Of that, `io_submit`; sending to clients; sending to peers; all `recv` calls | 0.38; 0.37; 0.24; 0.23 |
| Of that, decompression; checksums; `memmove` | 0.11; 0.02; 0.05 |
| The follower's other threads | 0.3 |
| The generator | 0.9 |
| The tunnel | 1.7 |

A follower took 88 µs per read with two copies, and 76 with full ones. The slowest machine was 85% busy even with full copies.
So copies, allocations and verification, which were the first suspects, are too small to matter. Hedges were 3% of the requests, and
TCP sent no separate acknowledgements. But each of a node's 64 links had 300 requests a second, so every request and reply was a packet of its own.
The median round trip to a null server was 11 to 15 ms on all machines alike, fast or slow: the network itself was the queue.

## Fewer messages

One build switched between four policies every 5 s under one load. *L* is a link's average latency, which includes the delay. In all but the first, a read
prefers the copy whose batch is waiting, and the replies to one message wait up to 0.5 ms for each other. Medians over all followers' seconds, in ms:

| A request waits | Read p50; p99, 8 threads | Bare network | 4 threads | Bare network |
| --- | --- | --- | --- | --- |
| Never | 18.7; 86 | 12.8; 35 | 10.2; 63 | 6.8; 22 |
| Until *L*/2 after the link's last message | 13.4; 62 | 8.6; 24 | 9.0; 57 | 4.7; 15 |
| For *L*/4 | 13.9; 68 | 7.2; 21 | 6.8; 45 | 4.2; 12 |
| **For *L*/2** | 9.7; 49 | 5.7; 18 | 6.7; 45 | 4.1; 12 |

The machines were only 3 points less busy, because the tunnel batches by itself under load. The product waits for half of what the latency
exceeds the link's minimum by, and only if that is at least 2 ms and another request is likely meanwhile. A fast network, a distant peer and the
sparse links of a large zone thus get no delay.

One connection per peer for all threads would form larger batches without a delay. It was rejected on paper: each read would wake two more
threads, a stalled thread would delay the reads of all others, and nothing is gained where round trips are short or peers are many.

With readers unpinned, the two slowest machines had a p99 of 120 to 560 ms instead of 440 to 1,050, and the others 29 to 100 instead of 20 to 104. The tunnel runs at nice -10,
and takes the CPU of whichever reader is pinned beside it.

## Requests that were not needed

| Finding on 8bbf9fc | Change |
| --- | --- |
| In its first two seconds an empty follower sent 52,700 requests, and answered 5,500 reads. Concurrent misses of a page shared a read of the disk, but not of a peer. | They share a request. The page's hash instead of a rotation chooses among equal copies, so that they meet. |
| 13,000 of those were hedges. Every read was hedged after 100 ms, although all peers had 250 to 500 ms. | The hedge delay has no upper limit. A silent peer still fails its reads after 200 ms. |
| With full copies, the busiest followers sent up to 3,000 probes a second, and the idlest 250 | One probe per 32 reads of a slow own disk |
