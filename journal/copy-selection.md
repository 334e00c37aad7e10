# The local disk as one copy among several

## Problem

The fetcher asked the local disk, then the peers, then the store, and each had its own timeouts. A follower whose disk had a quarter of
the operations that it needed failed two thirds of its reads beside idle peers, because a disk that completes reads never timed out.

## Options

| Decision | Chosen | Rejected |
| --- | --- | --- |
| Structure | The disk's queue and each peer link implement `RangeReader`. One state machine chooses, hedges and falls back. | Racing the two sources' coroutines: a task group per miss, and two budgets. |
| Preference | The local disk, unless it takes twice the best peer's latency plus 1 ms. While it is under 1 ms, no peer is even listed. | Always the fastest: a peer's copy costs the CPU time of two nodes, so noise would lower a zone's capacity. |
| Return to an avoided copy | Probes that no client waits for | Letting the estimate decay, on paper: each return would expose a millisecond of reads. |
| When to hedge | After twice the *other* copy's expected latency | See below. |
| A refusal | Another copy within the budget, never the store | The store, which cannot take a disk's load. |
| Peers that answer, but take over 200 ms | The store replaces a pack's only holder. Several slow holders mean overload, so the read waits. | The store in both cases, as before: a zone with two copies then spilled its backlog. |
| A peer's memory | A request for one page has its key, and may get the plain page | Keeping stored bytes in memory for peers. |

## Wrong guesses

- **Hedging at the 95th percentile** passed in virtual time. Under a cgroup's limit, which stalls the device for 70 of each 100 ms, the
  follower failed nothing but had a p99 of 71 ms at 16,000 reads/s, and of 5 ms at 10,000. The likely cause is that over 5% of the samples
  stalled, so the percentile became the stall. With the present rule, a burst of 256 hedges instead of 32, and probes that wait as long as
  the average latency, it was 4.7 ms, against 3.6 without the limit. The three were not measured separately.
- **Hedging after three times the chosen copy's estimate** came next. That estimate rises as a disk hangs, so the slowest read took 5.8 ms in
  virtual time, against under 2 ms.
- An empty range is how a 0.2.0 node asks whether a peer has a pack. The rewrite first answered it locally.

## Measurements

An 8-core AMD EPYC virtual machine, 3 GiB of JSON rows, 256 MiB of memory and two CPUs per follower, no writes. Its host was busy, and
moved the healthy p99 between 0.9 and 5 ms, so only neighbouring phases compare.

`bench/slow_disk.py --followers 2 --follower-cpus 2 --data-mib 3072 --memory-mib 256 --read-rate 16000 --seconds 10 --iops 0 0 2500 1`,
for the limited follower, which needs about 10,000 operations a second:

| Its disk | Version | Failed reads | From the store | p99, ms |
| --- | --- | --- | --- | --- |
| Unlimited | 0.2.0; new | 0; 0 | 0; 0 | 3.2; 1.4 |
| 2,500 a second | 0.2.0; new | 115,706; 0 | 0; 0 | Over 5,000; 2.4 |
| 1 a second | 0.2.0; new | 0; 0 | 1,005; 0 | 175; 1.6 |

The other follower of the new version had 1.3, 1.2 and 1.2 ms.

Three followers with two copies at 12,000 reads/s, while `tc` limited what the third sends to 5 MB/s. The p99 of the other two in three
alternating pairs of 8 s; no read failed or reached the store:

| Link | First follower, ms | Second follower, ms |
| --- | --- | --- |
| Unlimited | 0.94, 2.5, 2.7 | 0.83, 2.6, 2.8 |
| 5 MB/s | 1.24, 2.4, 2.3 | 1.18, 2.4, 2.4 |
