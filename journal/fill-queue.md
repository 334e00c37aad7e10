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
