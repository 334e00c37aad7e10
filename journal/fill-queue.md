# One queue of fills

## Problem

Under heavy writes a disk that had fallen behind once [stayed behind](bug-pause-keeps-disk-cache-behind.md), and in [an hour at the peak](peak-soak.md) the disks sank to half of their packs.
A slow disk [stopped adoption](bug-slow-disk-cache-stops-log.md), and fills [delayed reads](bug-fills-delay-reads-on-capped-device.md) on devices that could carry both.

A missing pack could be new, overdue, part of a catch-up or a backfill. Three controllers slowed the last three kinds, and each reacted to a sign of being behind:
a late adoption, a read that missed the disk, or a slow read. So the further a disk was behind, the less it copied.

## Design

The queue has new packs, then overdue ones, newest first, and then backfills. Nothing that limits a fill depends on the backlog.

| Question | Before | Now |
| --- | --- | --- |
| A pack that adoption stops waiting for | A backfill, though not paced | Urgent. So are the packs of skipped checkpoints, and a short gap after a restart. Beyond 1,024 the oldest become backfills, which bounds the work that bypasses the primary's download budget. |
| How long adoption waits for buffers | 1 s if a peer had the pack, otherwise up to 10 s | 0.5 s, and not at all while overdue packs wait |
| The "refusing" state | Demoted further packs, each of which renewed it | Only tells peers not to wait |
| Concurrent backfills from peers | Two for each source, or one in all for 0.5 s after a miss | Two |
| The rate of backfills | Halved every 50 ms while reads were slow, down to 32 MiB/s, and only at the receiver | One request of 128 KiB at a time while clients read, at both ends. There is no rate. |
| Writes of new packs | A burst. Each 256 KiB waited for a turn of the warm thread. | Spread until 1 s after the checkpoint. All requests that are due are queued together. |
| The least buffer for new packs | 8 MiB | 32 MiB |

**Never waiting at all was rejected.** A checkpoint of the peak can exceed the buffers, and a fast disk frees them within tens of milliseconds. Without that wait, the only follower of a zone would send reads to the store after most checkpoints.

**A closed loop replaces the rate controller.** A device serves requests in order, so a read waits for at most the fill's one request, whatever the cap is. The controller had to exceed the cap to find it, and delayed reads each time.
That is reasoning: the controller was not built for the source's side.

## Results

Single runs of `tests/disk_limits/` on a virtual machine that was compiling meanwhile, so latencies are only indicative. The first column is the testers', on d15ec166.
The changes were made together. Each row depends mostly on one of them, but none was run alone, except the last.

| Case | Before | Now |
| --- | --- | --- |
| A pause of 3 s under 100 MiB/s: the disk's share of the packs | 76% for good | 82% after 3 s, and 100% after 6 |
| A disk of 10 MiB/s under 30 MiB/s | A follower refused `MAXSTALE 3000`, and a primary accepted 8 MiB/s | No read was refused. The primary accepted over 24 MiB/s, and 21 in an earlier run on starved CPUs. |
| New packs on a device that is 72% busy: the median second's p99 | 14 to 25 ms | 0.6 ms |
| A peer fills from a device of 62.5 MiB/s, with requests of 128 KiB | 25 ms | About 5 ms |
| The same with 64 KiB once a transfer takes over 2 ms (kept) | | 3.9 ms, and 5.3 in the worst second |

Two first versions were wrong:

- **The 0.5 s ran from the start of the adoption.** On a slow store, a wave of packs arrives together, so the disk seemed late just then. Only the time in which most buffers wait for the disk counts now.
- **The buffers stayed at 8 MiB on small nodes.** One pack was then fetched and written at a time, which adoption had hidden by waiting. Without that wait, 1.0% of four followers' reads went to the store. With 32 MiB none did.

`restart --empty-disk` beside a filled follower, at 15,000 reads/s, failed no read with either version. The p99 of seconds 2 and 3 was 52 and 6 ms before, and 2.2 and 1.6 now. It rose to 19 ms in the last six seconds of the new version's run,
when the generator's own delay did too. That is one run each. The restart of a lone follower was not changed, and the catch-up after a long overload of the CPUs was not measured.

## Four followers on one device

`ssd --followers 4 --log-nodes 3 --data-mib 1536 --value-format random`, with 45,000 scattered writes/s of 50 to 200 bytes and 10,000 reads/s for each follower, fails reads where 0.4.0 does not. The flight recorder blames fills,
but it does so whenever a device is slow while a node writes over 1.3 KiB for each read. The kernel's counters of the device, in each version's last quiet seconds:

| Per second | 0.4.0, which has no log nodes | f8f26183 |
| --- | --- | --- |
| Reads; MiB | 49,900; 460 | 50,100; 457 |
| MiB of packs written | 116 | 116 |
| Writes; MiB | 900; 120 | 9,000; 175 |
| Flushes | 90 | 2,600 |
| The run's device reads per read; p99 | 1.18; 10 ms | 1.20; 3.3 ms |

So the followers ask the same of the device in both versions, and the fills are 1 to 2% of its operations. **What is new is the three log nodes, which the benchmark puts on the same device.** They add 11,000 operations a second to one that
[ends at 45,000 to 80,000](pack-cache.md#first-measurements). In the runs that failed, in which other programs wrote to it too, it completed 41,000 to 59,000 a second at a read latency of 1.5 to 5 ms instead of 0.7, and submissions slept, so the standby threads made them.
Device reads then rose to 1.24 to 1.38 per read, presumably through hedges to peers, which have the same device here.

The new queue did not help: on an idle machine, together with other changes, it failed reads in three runs of three, against two of three for d15ec166.

That the log nodes are the cause is inferred from these counts. Two runs on an idle machine would test it: one with their directories in a tmpfs, and one with `--no-peer-hedging`. A separate measurement of the device's reads with and without
synced writes was spoiled by other load. Whether evenly spread packs make each flush slower was not examined either.

**That was not the whole cause.** With the log nodes on a tmpfs, [both builds still failed reads](time-at-the-peak.md), and this one more often.

### The device is full in every version

On an idle machine with 32 AMD EPYC vCPUs, b3c4af91 (0.4.0) and three configurations of e0b71578 alternated three times, for 20 s each, with one tenant. The log nodes were on a tmpfs.

| | 0.4.0 | With log nodes | Without | With them and `--no-peer-hedging` |
| --- | --- | --- | --- | --- |
| Failed reads, thousands of 800 | 0, 0, 8 | 52, 0, 28 | 2, 34, 0 | 26, 0, 0 |
| p99, ms | 3.2, 510, failed | Failed, 5.9, failed | 340, failed, 2.8 | Failed, 1.9, 13 |
| Device reads per read | 1.21 | 1.30 to 1.31 | 1.29 to 1.31 | 1.27 to 1.30 |
| The device's median MiB/s read; written | 416 to 451; 76 to 85 | 381 to 409; 78 to 83 | 398 to 408; 77 to 84 | 396 to 410; 78 to 87 |
| Steal, % | 0.3, 1.7, 0.1 | 2.8, 2.2, 0.1 | 2.0, 0.4, 0.4 | 5.0, 0.3, 1.3 |

In every run the tables gain runs, so the device's reads rise from 43,000 a second to about 60,000 (55,000 with 0.4.0), and its writes from 60 to 120 MiB/s. In the runs that failed, it stopped following at 45,000 to 55,000 reads a second,
beside 100 MiB/s of writes or more. So the case lies at this device's limit, which varies from run to run, and **0.4.0 exceeds it too.** Neither the log nodes nor the hedges decide the result.

**What remains of the regression is 8% more device reads than in 0.4.0,** for 7% fewer bytes. d15ec166 had 1.22 per read in another series, so they came with the later changes. My guess is the merges that [checkpoints now defer](slow-checkpoints.md#what-it-costs),
which leave more small runs to probe. That was not tested.

## The rules in version 0.6.0

A member fetches a checkpoint's new packs first, and then up to 1,024 that it lacks of earlier checkpoints, the newest first. Packs without a copy in the zone and packs that peers hold then take turns, each in the
order of their recent reads. The buffers take a sixteenth of `--memory-cache`, from 8 to 128 MiB (from 32 for new packs), and half as much again while new packs overtake others.

**A pack that a peer holds is copied from a peer**, from the one that has recently sent least. Members that fill together use different
orders, so they get most packs from each other. A node copies two old packs at a time.
Every copy is checked against the pack's [checksum](../docs/storage-format.md#disk-cache) before it is stored. The sender of a damaged one verifies that pack
and then others, and replaces those that are damaged.

**One member of a zone downloads any other pack from the store**: the primary grants that to the first that asks, and refers the others to it.

Nobody waits long for a slow member. A transfer is late after four times the recent median, and after the minimum below:

| Late | After at least | Effect |
| --- | --- | --- |
| A copy from a peer | 0.4 s for a new pack, otherwise 1 s | The node asks another holder or the store, and avoids that peer for 5 s |
| A download | 0.5 s if any waiting member needs it as a new pack, otherwise 5 s | The primary grants it to a second member. One that is repeatedly late downloads only for itself, until it is on time again. |
| An owner's copy of a new pack | 0.7 s | Substitutes take that owner's new packs for 5 s |
| The node's own disk, once its buffers are full | 0.5 s, or at once while it lacks earlier checkpoints | The node adopts without the remaining packs, and reads them from peers or the store until it has them |

The primary limits the concurrent downloads of old packs over all zones. The limit rises until log writes take 1.3 times
as long as without fills or most downloads take over 1 s, and is at least 1. On a store whose whole bandwidth one
connection can use, that one download still delays writes. Prewarming waits for the fills instead of repeating them.
With `--log-level debug` the primary logs the limit.

While a member's fills wait over 1 s for their downloads, its clients' page requests get only a tenth of its share of the
bandwidth, and reads beyond that [wait, time out or are refused](../docs/caching.md#overload). Otherwise they would displace the fills, and a fleet that has
lost its disks under load would stay cold.

A node adopts a checkpoint once it has the new packs that it owns in memory, and a peer has each of the others. It waits for its peers for at most half of the
[warming time](../docs/caching.md#warm-handover).
