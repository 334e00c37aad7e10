# Slow members, and what members hold

## Problem

With eight followers on separate machines, one disk capped at 10,000 IOPS put the healthy nodes 8 to 13 checkpoints behind. A
downloader announced a pack only after writing it, and each timeout lengthened the next. [Placement](cache-placement.md) also
trusted the hash: with a member that was replaced, unreachable or on a full file system, 14 to 29% of the reads reached the
store, while the reported coverage was an estimate from each member's fill percentage.

## Holdings

| Question | Options | Choice |
| --- | --- | --- |
| The path | Through the primary; between peers | Between peers. A copy then counts exactly while its holder is reachable, and neither a dead primary nor one of version 0.2.0 matters. It costs a connection per pair, and 2.5 messages a second on each. |
| Ordering | Sequence numbers; the connection | The connection. A new one starts with the whole set, and a slow subscriber's changes cancel in a map. |
| Encoding | Bitmaps over ranges; differences of sorted ids | Differences. After a year 500,000 live packs are spread over some 300 million ids, so bitmaps would be sparse. |
| In memory | A set per member; a mask per pack | A 64-bit mask: one lookup per read, and 24 bytes per pack for any number of copies. Peers beyond 62 are treated like those of 0.2.0. |

Only the chosen options were built. They removed the coverage estimate, the marks on new members, the previous owners, the polling
of owners during adoption and the expiry of reports.

Ownership still ignores who is running, because a restart must not move terabytes. One added rule covers every owner that does
not deliver: a pack without any copy also goes to the first member in its ranking that takes packs. Handover needs nothing more
than a member that calls itself stopping. A holder drops a copy only if a member that ranks before it has one, so two never drop theirs at once.

## Late transfers

- **Cancel, or race.** A late copy is cancelled, not raced. That keeps the buffers bounded and needs no way to withdraw a request
  from the primary. It wastes the bytes received so far.
- **The usual time** is the median of the last 31 transfers, per byte. A mean let the slow member lengthen everyone's timeout. A
  median over peers alone would accept a slow peer that is the only one, so downloads count too.
- **A slow downloader** still downloads for itself when it asks first. Nobody waits for that, and it shows when the member has
  recovered, so no timer is needed. If over an eighth of the members are late, the store is blamed.
- Members first reported themselves as behind. One whose processor is slow does not know that, so now those who wait decide.

`bench/slow_member.py`, five nodes and 12 MiB/s of new rows on a machine with a load average of 90; the most checkpoints that a
healthy node was behind in 25 s. No read reached the store in any run.

| | Link at 5 MB/s | Hung disk | Primary's disk hung |
| --- | --- | --- | --- |
| 0.2.0, full copies | 6, and 15% fewer writes | 1 | 1 |
| Now, full copies | 1 | 1 | 1 |
| Now, two copies | 1 | 1 | 2 |

## What the simulation found

It slows one member of a recovered cluster, and compares the others' adoption delay with that before. The first version failed 34
of 2,000 seeds, although the scenarios for every fault passed:

| Cause | Change |
| --- | --- |
| The simulated retention is below a second, so nodes waited for packs that were deleted | The check suspends deletions; 8 of 1,000 seeds still failed |
| A substitute fetched a new pack as a backfill, which waits 4 s for a lost primary | It is a new pack there too; 3 of 2,500 |
| A tiny buffer fetched one small pack at a time, each just within its timeout | The buffer is at least 8 MiB |
| A node expected a pack from a peer that had passed it, blamed that peer too, and so blamed the store | Members publish the last pack that they have dealt with; 1 of 20,000 |

With one copy, three detections can follow each other: the owner is late, the substitute is still waiting for the previous
checkpoint, and it then has to notice too. The check first allowed 2 s. It then allowed 3.5 s, and waiting for good takes 5 s. The last
failure took 3.8 s, so an owner is now late after 0.7 s instead of 1 s. One of the next 15,000 seeds still failed, with 5.5 s beside a slow processor.
[A later review](test-review.md#what-the-allowance-had-hidden) found a cause of such waits, and the check allows 2 s again.

It also found that a peer ignored the report of a corrupt page above 32 KiB.

## Verifying copies

| Option | Cost |
| --- | --- |
| Every node reads the directory from the store | A request per pack and node, decompression of everything, and no fills during an outage |
| The directory is stored with the pack | Its size is unknown when space is allocated; the same decompression |
| **A checksum of the stored bytes, in a trailer** | 16 bytes and one hash. Version 0.2.0 ignores it, and its packs use the first option once. |

The store's reply is trusted. A pack that is damaged twice despite its trailer is downloaded again.

## Work that grew with the data

The filler visited all packs every second while one was missing or surplus. The index now keeps the missing and the surplus packs
in sets, rankings take rotating samples of 2,048, and read counts decay when they are used.

## Buffers

Halving the budget to a sixteenth of the memory, of which backfills got half, left two packs in flight at 512 MiB. A lone follower
filled 2 GiB in 19 s, where 0.2.0 took 8.1 and 8.3 s. With the whole budget it takes 10.7 s; new packs may exceed it by half.

## Spreading and yielding

Each node fills in the order of its own hash, and asks the holder that has sent it least. Of the bytes for eight empty followers,
the largest source sent 23%, where the primary had sent 97%.

While its clients' reads miss its disk, a node limits its concurrent copies. [The runs](fleet-benchmark.md#with-holdings) do not
separate one from three at 40,000 reads/s, where the machines are saturated. At 1,000 reads/s, one gave 68 MiB/s per follower. Three gave up to 120 MiB/s, but
overloaded the only full copy, so that followers took up to 138 MiB/s from the store, and the write p99 of the worst second rose from 306 to 438 ms. One was kept.
A copy has 1 MiB in flight, so its rate depends on the round trip, and was not measured on a fast network.

## Healthy peers that mark each other late

Seed 27210 of the simulation took 5.5 s to adopt beside a member with a slow processor, as did about one seed in 15,000 to 100,000. The
healthy peers had waited for that member, so they were late too. With several late peers a node blamed the store, and waited for all of
them again. It now does not wait for a late peer that is behind all other late ones. Dropping the rule about the store also passes that
seed, but would let every node download every pack from a store that is already slow.

## A node that waited for its own backfill

In seed 30898, a node took 4.65 s to adopt. It had started on a clone of a disk, so it had no roles when a checkpoint arrived. Its disk therefore treated the new pack as a backfill. The node then got a new id,
became the pack's only expected holder, and waited for its own copy, which was never late because only peers could be. A backfill needs a grant from the primary, which arrives on the replication stream.
That stream kept ending, because the overlay was full until the adoption. The cycle lasted until the request gave up after 4 s.

A pack also becomes a backfill if its role changes twice, or if its download fails with "not found". Making it urgent again in each case would take three rules. Instead, the node's own disk now gets
the same 0.7 s as a peer, after the disk's own wait for its urgent packs. The seed passes on its commit with this change, and `OwnDiskTest` fails without it.
