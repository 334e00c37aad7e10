# Placement and fills of the shared cache

Previous owners, the coverage estimate, unverified copies and the timeouts were later [replaced](slow-members.md).

## Problem

Each follower filled its disk from the store by itself. N followers downloaded every pack N times, 32 empty ones made
writes fail, and a database had to fit one disk. [Reads from peers](peer-reads.md) need to know who has which pack.

All real-process figures are from one machine with 26 usable cores and a load average of 25 to 70 from other jobs, and
are single runs unless stated. Counts are reliable; times are not.

## Members

| Question | Options | Choice |
| --- | --- | --- |
| Who keeps the list | Gossip; the root; the primary, with an object of its own | The primary. Every node already has a verified stream to it, and version 0.1.0 must still read the root. |
| Distribution | Broadcast; a reply to each announcement | Replies. A lost list is repaired by the next one. |
| A copy of the bucket | A term or a time in the object; no addresses | No addresses, and the ids count only once one of them returns with data. That also ignores the list after the loss of every disk. |
| The id of an empty disk | Random; a hash of the address | The hash. With a random id, replacing a disk would also move packs between the other members. |
| Packs that are no longer owned | Ask the new owner, then delete; keep until the space is needed | Keep. It needs no protocol. |
| `auto` | Thresholds; thresholds and a peak | Rise at 1.25 times the database, fall at 1.1, with its peak size of the last five minutes |

## One download per zone

On paper, the first owner by rendezvous rank downloads, and the others poll it. That was not built. While 32 nodes start,
the rank changes with every list. A waiting node cannot tell a first owner that will reach the pack in an hour from one
that never will. And a budget below one download per node needs a central queue in any case. So the primary grants each
download, and names the downloader to the others once it has stored the pack. Slow nodes then get fewer packs without
a further rule. The rank only orders each node's work: it fills the packs of which it is the first owner in turns with
the others, so that the zone has one whole copy early.

| 32 empty followers, 160 MiB, profile `s3`, 20 MiB/s in total | Store bytes per live byte | Write p99, usual / filling |
| --- | --- | --- |
| First version (two runs) | 1.25, 1.50 | 132 / 176 ms, 153 / 169 ms |
| The wait for the list counts from the first contact | 1.00 | 151 / 172 ms |

The first version gave the primary 1 s from the start of the process. Under load most nodes needed longer to read the
root, and then all downloaded the two newest packs. The simulation, which starts in no time, had shown nothing. In the
last run the downloads took 8.9 s, which is 90% of the link.

Prewarming downloaded the pages a second time, which the simulation did show. It now waits for the fills on a node with
peers, for a small database, and for the first 2 s, in which the first node of a fleet believes that it is alone. One
follower with 400 MiB and an unlimited store, three alternating runs: 1.5 times the bytes and 4.9, 4.5 and 3.6 s until
warm before; 1.0 times and 3.3, 5.2 and 5.4 s after. That does not exclude a small loss: the budget starts at four
downloads instead of eight.

## The budget

A byte rate would need the store's capacity, which nobody knows. The budget is a number of concurrent downloads, steered
by what it protects: the geometric mean of the log's PUT times, against the same without fills. A congested budget pauses
every 20 s to measure that again.

| Simulated link, 40 ms round trip, one queue | Threshold | Result |
| --- | --- | --- |
| A pack occupies it for 16 ms | 1.2 | 1 to 3 downloads, about 40% of the link |
| 8 ms | 1.3 | 6 to 9 downloads; at least 80% of the link, and write p99 within 1.5 times (the CI test) |

The test was changed to the second link, because on the first one queued pack alone adds 40% to a write. The same limit
shows with real processes: on the profile `page-server` at 40 MiB/s, 8 followers stayed at one download and 80% of the
link, and write p99 still rose from 17 to 48 ms. One connection fills that link, and each turn of 64 KiB takes as long as
a whole write. Pacing below the link's rate would trade recovery time for that, and was not built.

## Misses against fills

The budget first made recovery under read load worse. After the loss of every disk, the clients' page requests filled the
link, the budget took that for its own congestion and fell to one download, and coverage was 5% after 38 s where 16 s
would do (`bench/fleet.py local two-copies`, 768 MiB, 50 MiB/s). A floor for the fills would only have congested the link
further. Instead, a node whose fills wait limits its page requests to a fifth of its share of the bytes. With 400 MiB,
coverage then reached 100% in 11 s, where 8 s would do, and no write failed. Many reads are refused meanwhile. Nodes
without a disk have no fills to observe, and are not limited.

## Damaged copies

Verifying a copied pack needs its directory, which only the store has: one more request per pack and node, and an
estimated 10 to 25% more bytes with 32 nodes. Pages are verified when they are read in any case, so a copy is stored
unverified, and a pack that turns out damaged is replaced from the store, never from a peer.

## Unequal disks

About one simulation seed in 10,000 failed the coverage check: under `auto`, a tiny disk owned more than it could store,
and a disk with room for everything did not take those packs. Such a disk now owns every pack, in addition to the owners
by rank. Ranking it first instead would move the other members' packs whenever the database crosses its capacity, and
would need hysteresis. As an additional owner it moves nothing, so the threshold is the capacity itself.

## Previous owners

The first version took any filled member further down the ranking for a previous owner. In a cold fleet with two copies,
the first filled members then made all report a coverage of 100%, and prewarming read from the store what they lacked.
With 32 real followers the store sent 3.5 bytes per pack byte, and the simulated test has 3.6 requests per pack. The
primary now marks members as new from their arrival until all new members have finished filling, and the previous owners
are the first by rank among the others. Clearing the mark for each member separately would repeat the error. The marks
are not stored: after a takeover the coverage is too low until the fills end, and reads still try the next in rank.

```sh
bench/fleet.py local cold-start --data-mib 512 --merchants 200 --memory-mib 128 --disk-mib 256 --read-rate 5 --sessions 1 \
  --node-option cache-copies=2 threads=1 --write-rate 1000 --setup-seconds 11 --store-mib-per-s 100 --phases baseline=8 cold-start=25
```

| Store bytes per pack byte; the CPUs peaked at 97 to 100% in every run | Before | After |
| --- | --- | --- |
| The store on the shared disk | 3.65 (never filled) | 1.30 (filled in 10 s), 1.87 (never filled) |
| The store in memory | 1.38 (13 s) | 1.34 (13 s), 1.31 (10 s) |

The target of 1.2 is missed. Fills download each pack once, and the other 190 MiB were not broken down by object; 3 MiB/s
of them continue on a warm fleet. In the run with 1.87, writes took seconds, the fills nearly stopped, and adoptions timed
out while warming. Each node then fetches the new pages by itself, which is the likely source of the other bytes.

## Reports without a primary

A peer's `is_filling` arrives only through the primary. If that died during the fills, prewarming waited until another
ran. The flags now expire 4 s after the stream ends. Asking the peers directly would need another message for a rare case.
The first version read the clock on detaching, which a stopping node does outside its executor, and aborted on SIGTERM.

## Known limits

With several copies, rendezvous hashing gives a small disk more than its proportional share. Among very unequal disks of
which none fits the database, `auto` can therefore leave packs on owners that are full while another disk has space.

## Large zones in version 0.6.0

A peer stops counting as a holder after 1.2 s of silence. A `--cache-only` node asks for fewer messages, and allows 1.2 s more for every 16 peers.
A peer beyond a node's first 254 is assumed to hold the packs that it owns, once it reports that it is filled.
