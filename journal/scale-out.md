# Scaling across machines

**Problem.** One generator gets about 60,000 answers a second through the tunnel, and its latency hides ours. The results
are in [docs/performance.md](../docs/performance.md).

## Checking every answer of many generators

| Option | Verdict |
| --- | --- |
| Each generator owns a share of the merchants | No new code, but a follower of 32 would read 64 MiB, and warm almost nothing at an adoption |
| Unchecked readers beside one checking generator | Leaves 99% of the answers unchecked |
| Readers record, and are checked against the writer's history | Chosen. Values need only positions. Staleness needs the clocks' offset, which causality bounds. |

A 32-follower run checks 64 million answers this way, on the followers' own machines, in half a minute.

## Followers

- **First run with 8 (cbfc102).** It began before one follower had prewarmed, whose p99 was 365 ms; the others had 0.49 to
  19.5 ms. No read failed. The 19.5 ms was the generator's send delay: the thread that wrote the history to disk shared
  the two spinning CPUs. Later runs give it two more and write to memory.
- **First run with 32: 36 million failed reads.** 24 followers had started at once, and needed 80 GB from a store machine
  that sends under 700 MB/s. Prewarming gave up after 60 s with 260 to 1,600 MiB each, and I mistook them for warm. Their
  single-page misses cut the store to 180 MB/s, log PUTs timed out, and `MAXSTALE` reads on the warm followers waited.
  Nothing wrong was answered. Started 6 s apart they took 25 to 58 s each. Since b4613d6 prewarming goes on after its
  timeout; I did not repeat the run.
- **One cold follower under full load** did not recover in 35 s on cbfc102 without a disk cache, beside 31 others.
- **Write p99 of 0.8 to 0.9 s** with 8 and 32 followers, against 0.19 and 0.23 s in the first runs with 1 and 8, is
  unexplained. The primary's host took 1.2 cores in one of them. A lost SYN, as in the [first soak](soak.md), would fit.
  Locally, 1, 8 and 32 followers gave 151, 148 and 159 ms at 3,000 writes/s, so the fan-out is not the cause at that rate. With
  a socket filter on the store that drops 10% of SYNs, 8 followers and 1,000 writes/s gave 1,036 ms on 530409f, and 705 ms with the
  newer HTTP client (136 and 156 ms in two runs at 3,000 writes/s). Repeating an unanswered connection attempt after 100 ms gave 159 ms,
  with a maximum of 294. These are single runs, and the runs on separate machines were not repeated. The log writer also divides a
  backlog into segments now, instead of sending it on one connection; a unit test covers that, but it was not measured.

## What 1,000 followers would need

- **The log.** 6 GB/s out of the primary needs relays. Segments are immutable and checksummed, so a follower can forward
  them; probes would be forwarded too, since a reply proves freshness for every probe that it followed.
- **Failover.** Without a primary, each follower polls the log and the root. Relays should do that for their children.
- **Warming.** Up to 120 GETs a second per follower would be 120,000. Followers that miss the same new pages should get
  them from a shared cache or a relay.
- **Cold starts** need admission across the cluster, since nothing protects the log's PUTs from other nodes' GETs.

## The store

| Store, on four 1-core machines | Load of 1 GiB | 1,000 reads/s, 60% misses |
| --- | --- | --- |
| MinIO, sets of two drives without parity | 49 s | 98% failed; log PUTs got 429 |
| SeaweedFS, with the gateway beside the nodes | 21 s | p99 71 ms, none failed |

MinIO's one endpoint was one of those small machines, so this chose a store for these runs and does not compare the two.

- With volumes placed at random, 20 importers reached 11 MiB/s each. With each machine as its own data center, writes stay
  local and reach 34 to 73 MiB/s.
- At 4 TB that preference made the master the limit: it used four cores for about 550 PUTs a second.
- Concurrent conditional PUTs of one key through two gateways queue on a lock for seconds each. I did not verify that they
  are atomic, and no run on SeaweedFS had two candidates.
- At 400 GB, writes stalled for up to 4.9 s in the first 20 s, while the follower was prewarming from the same 1-core
  machines.
- At 4 TB the write median of 233 ms, against 60 ms on the smaller stores, is probably the master again: the primary's
  PUTs use it too. I did not measure that.
- The first attempt at 40 GB lost its readers to a mistake in the setup, so the reported run is the second on that data.
