# What 1,000 followers would need

This is arithmetic from one follower's measured traffic under the shop workload, not a run: 5.9 MB/s of log, ten probes and
ten heartbeats a second, and 3 to 4 store requests a second for 0.7 MB/s.

| Resource | One follower | 1,000 | Verdict |
| --- | --- | --- | --- |
| Log from the primary | 5.9 MB/s in 80 messages | 47 Gbit/s in 80,000 sends a second, on the control thread | Breaks first |
| Send queues | Up to 16 MiB, of shared buffers | The same buffers | Holds |
| Probes and heartbeats | 30 messages/s | 30,000/s on the control thread | Too much beside sequencing |
| Root reads for probes | Shared: 20/s, or 200/s with `LATEST` | The same | Holds, but at most 4,096 probes wait |
| Manifests and page lists | 2 GETs/s | 2,000 GETs/s, all for two objects in the same few ms | Near S3's documented 5,500/s per prefix |
| Log tailing without a primary | Up to 64 GETs at a time | Tens of thousands a second on one prefix, during a failover | Breaks, and slows the takeover |
| Cold start | The catalog and the hot set's pages | 2 TB for a hot set of 2 GB, if all restart together | Needs a rolling restart |
| Cache misses | Depends on the hit rate | 400,000 GETs/s at 99% | Breaks on one prefix, and dominates the cost |

## Changes, in order

1. **Relay the log through followers.** With a fan-out of 32, two levels reach 1,024 nodes, and each relay sends 1.5 Gbit/s.
   Segments are immutable, checksummed and already committed, so a relay needs no authority, and a follower that loses its
   relay falls back to another or to the store. `LogPublisher` depends on the primary only for probe replies and heartbeats.
   It adds one network hop to the lag.
2. **Aggregate probes at the relays.** A relay answers a probe with the reply to one of its own that it sent after that probe
   arrived. The proof then still holds without comparing clocks.
3. **Send manifests and page lists down the same tree**, which also saves a store round trip per adoption.
4. **Let only relays tail the store** while there is no primary, and keep promotable nodes to a few that are connected
   directly. Every candidate competes for the root.
5. **Partition the tables among followers.** Each node replays every write and repeats every merge, so a thousand nodes spend
   a thousand times that CPU time and cache the same hot rows. Subscribing to a range of table names cuts log, adoption and cache
   together, but a read of several tables then needs them in one range.
6. **Spread packs over key prefixes**, or put a shared cache tier in front of the store.

The collector needs no change, because followers hold no leases, and neither does the locked step.
