# Simulating the log nodes

**Problem.** The simulation derived the committed log from the bucket. With log nodes a write is acknowledged before it is there.

## What counts as committed

| Option | For | Against |
| --- | --- | --- |
| The clients' acknowledgements | Simple | The checks of checkpoints, leases and refused writes need the whole log |
| A hook in the primary | Exact | It trusts the code under test |
| The contents of the log disks | Independent | A sync that completes after a seal is on two disks, and yet not committed |
| **The members' replies (chosen)** | Independent of the primary, and stricter than what it knows | A member that acknowledges before its sync is caught only when a power loss exposes it: 2 of 400 seeds |

A batch is thus committed before any node can know it. So the checks of freshness use another bound: the highest position that the store or any reply has shown.

Disk faults are limited to one per generation, including generations that are created but not yet named. A limit per run would have left most seeds with one such fault.

## Findings

| Seeds | Cause | Fix |
| --- | --- | --- |
| 5 of 2,000 | A new primary published a checkpoint of its predecessor's cut before it had replaced the generation, and reset `floor_batch` to 0. If it then failed, every candidate waited for trimmed batches for ever. | The cursor is kept. |
| 119 of 2,400 | A purge took its position from the store. | It asks for a `LATEST` read. |
| 28 of 40 with a late update of the root | The root named batches that the members had trimmed, or a generation that they had deleted. | A candidate skips trimmed batches if the store has them. The primary backs up the root after each switch. |
| 27 of 40 with a damaged root | The same, or the backup named no generation, and the repair lost the last writes without a warning. | The same, and the repair asks the log nodes. |
| 3 of 3,000, without log nodes | After the store had lost the last segments, a follower that lacked them served `LATEST` from the shorter log. | The check was relaxed at first. Followers now [ask every node](bug-proof-omits-lost-segments.md), and it is strict again. |
| 1 of 14,500 | The collector of a full store reads leases from the stored log, so it deleted expired history for which an export had a lease on the log nodes. | See the last section. |

The backup after a switch is written in the background. Writing it first would add a third PUT to the pause, and would only protect against the loss of both the root
and the primary within that PUT.

A member cannot tell a trimmed batch from a damaged one, so its first index alone is no reason to skip. The candidate reads that batch, and skips only if the stored log reaches it.

## Mutations that survived at first

- Deleting a later term's generation needs a deposed primary that stays unaware for 5 s, and a proof during a switch needs old members that no successor can reach.
  Random faults reached neither in 400 seeds, so there is a scripted phase for both.
- Without the address in a generation's id, a cloned disk only acts as an old disk, which recovery allows for. The rule is left to the tests of the client.
- Without the rule that the next term's segment implies a seal, nothing failed, because a checkpoint covered the slot before any node read it. The fault now stalls checkpoints.

## 70,000 seeds

`scripts/simulate.py` ran seeds 0 to 69,999 with all three scenarios, in 12 minutes on 32 CPUs. 13 failed. None reported a lost acknowledged write or a wrong answer.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 12007, 25321, 34130, 44140 | A full store's collector reads leases from the stored log, and missed a new export or a renewal that only the log nodes had. | A lease's begin and renewal are acknowledged once they are stored. |
| 19575, 26679 | A late update restored the root from before a switch. The checkpointer still had that root's ETag, so its next update succeeded, kept the old generation, and outranked the backup. With the old generation not yet deleted, a takeover would have lost writes. | `replace_root` starts from the last root that the process has stored. A lower generation counts as a rollback. |
| 33924, 35460, 47172, 47460 | The check of a later manifest assumed that a page of a listing is sorted. Without a lost seal, the mistake only made it look at too few slots. | `visit_objects` sorts each page. |
| 3451, 24685 | No fault of the collector. With packs of 48 and 157 bytes, the merge backlog took over 400 checkpoints, and each left a new backup. | The recovery timeout starts again whenever the number of runs reaches a new minimum. |
| 55977 | A node with a clone of another's disk received the member list before it had read its id. The coordinator ignored its announcements without changing the list, so it never saw the conflict. | Choosing an id requests the list again. |

The first guess for 19575 was that candidates check the members before they check the root. That is a second bug, which no seed had reached: a follower that had missed the switch
never restored the backup. `check_takeover` now checks the root before it refuses.

For the leases, giving the collector the node's applied log would have helped only on the primary. A candidate that is cut off from it, and `fstore history --keep`, would have had to read the
log nodes without sealing them. Waiting for the store costs these commands up to a segment's delay, and gives both modes the same rule, by which the simulation now judges a lease.
The opposite case needed the applied log: an abort that only the log nodes had freed no space until the lease's duration had passed.

## Bugs of other systems

| Reported bug | Fault in the simulation | Mutation that brings it back |
| --- | --- | --- |
| BookKeeper 2614: a lost fencing request lets the old writer commit | Partitions, and a deposed primary that keeps some members | `quorum-seal` |
| BookKeeper 2612: a wiped node answers "absent" | Empty and old disks | `quorum-unknown`, `quorum-old-disk` |
| BookKeeper 4462: writes to a fenced and deleted ledger | Earlier requests that arrive again | `quorum-tombstone` |
| BookKeeper 1067: one silent node blocks recovery | A takeover while a log node hangs | `quorum-silent-member` |
| Neon 9434: a log is created implicitly | A repeated create, after a restart | `quorum-create-names-process` |
| Restate 2689 and 5054: trimmed records look lost | A late update of the root | `quorum-trimmed-batches` |
| AutoMQ 682: a failover trims the wrong log | A deposed primary, and a duplicate of the bucket | `quorum-later-generation`, `quorum-duplicate` |
| SlateDB RFC 26: a stalled writer recreates a collected name | A seal that lands after its slot was collected | `root-reread-after-sealing`, `permanent-seals` |
| NATS: an acknowledgment before the sync | Power loss with torn writes | `quorum-sync` |

## Compactions in flight

Random faults rarely met an unfinished compaction: in 800 seeds, three takeovers did, and no full store. With faults that follow a merge step, about 25 takeovers and 11 full stores do. No seed failed.

## Fresh reads refused in an outage

On commit ff92c10f, seed 28460 of the scenario `log-nodes` failed the check of fresh reads during an outage of the store, as the only one of the seeds 0 to 29,999. Its follower had loaded
three checkpoints in 0.2 s, 1.3 s before the outage. It then refused a first read with `STALE`. A later build of that commit passes the seed, so its cause is inferred from the following runs.

The first guess was a catch-up from the store that blocks the stream. It was wrong: `OutageDuringCatchUpTest` starts an outage at 42 points of such a catch-up, and the primary always supplies the rest.
With the outage in every seed, 6,000 seeds passed. That outage began a second after the last write. When it began 10 ms to 1 s after a write, 32 of 1,000 seeds failed.

In all 32, a follower had paused the log because its overlay exceeded twice the limit, and the outage kept it from adopting the checkpoint that it already knew. That also explains the repeated loads. Their limits were
5 to 282 KB, and the fixed size of a few memtables exceeds those. With a real limit, the follower must be a whole overlay behind.

The pause is the only bound on that follower's memory, and any other bound has the same edge, so it stays, and the manual states it. The check now starts the outage at such a random time, and exempts exactly a
follower that lacks the newest checkpoint and has that overlay. With the outage in every seed, 5,000 seeds pass.
