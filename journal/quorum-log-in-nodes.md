# Putting the quorum log into the nodes

**Problem.** [The model](quorum-log-model.md) fixes the protocol, and [the log interface](log-interface.md) the place for it. But the engine, the stream, the checkpointer, the collector and
every tool count *slots*, and a slot was one commit. Log nodes commit thousands of batches a second, while the store should get four segments.

## How a batch relates to a segment

1. **One slot per batch, and stored objects that hold a range of slots.** The engine would not change. But every reader of the store finds the next object by its name, the collector
   deletes by ranges of names, and the limits of 32, 4,096 and 40,000 segments would all change their meaning. Rejected without a prototype.
2. **Recognize duplicates by position only.** Cuts have no position, and memtables are matched to checkpoints by sequence. Rejected.
3. **Each batch names the slot that will hold it.** Chosen. Stored segments keep their format, so no tool or collector changed. Within a slot the engine goes by position, and
   a stored segment can be applied from its middle.

A slot could be closed by a mark on its last batch, or by the first batch of the next slot. The mark needs an empty batch whenever writes stop, and cannot be sent at all when the members have
failed. So the next batch closes it. That batch says whether the previous slot has a cut; otherwise a follower that had missed an empty batch with a cut would never notice.

## What a takeover stores

The tail goes into the new term's slots, as the model requires, but under the *same sequences*. A follower that is ahead of the store then takes those segments for duplicates.
Three things followed from that, all found by reading before the first run:

- The tailer started at the applied slot, which may never exist in the old term. It now starts at the last slot that is known to be stored. Heartbeats carry that slot, or a candidate would
  download the log since the checkpoint again.
- A cut that a node applied from a batch has the old term in its slot. A checkpoint there would send cold nodes behind a seal, and the check for divergence would stop every follower that is
  further ahead. Relabelling the frozen memtables would fix only the first. So the tail is stored without cuts, and a new primary skips the cuts that it has from batches.
- A second candidate can find a longer tail than the first, whose last segment is already stored. The extra batches are then provably uncommitted, and are dropped.

**Where the tail starts.** The model reads from the first batch that the store lacks. That would need a batch index in every segment and checkpoint. Instead the root has the index of the
first batch after its checkpoint. A candidate reads one or two seconds of log too much, but starts right after its claim, beside the seals in the store, and also recovers a last segment that the store has lost.
The price: a damaged batch on one member, beside an unreachable second member, blocks a takeover even if the store has that batch.

## Proofs of freshness

The model lets a follower ask the primary and the members in parallel, which is one round trip. The code has the follower ask the primary, and the primary ask the members, which is two.
The primary's one request serves all followers, followers need no connections or credentials for log nodes, and the message is the existing one. The parallel form would cost each follower three
more sends and receives per proof. It would pay between zones, where it saves a millisecond.

The end of the stored log needed "two reads of a root without a generation". A serial number in the root, which every opening and closing raises, replaces the first read with any earlier root.

The first read of a connection waited for the *sent* position, since a follower can read a segment from the store before the primary sees it commit. Batches reach the store only after their commit, so the bound is now the last released batch.

## Switching

A switch could queue batches, or stop the writer. Stopping it (a window of 0) keeps slots out of the waiting batches, and the writer's own grouping absorbs the pause.

A failed member is dropped even without a spare. With three named members of which one is gone for good, a power loss would leave a generation that no candidate can recover.

Mistakes:

- The primary first asked the members for a proof only while they acknowledged batches. With full log disks in a store outage, fresh reads then failed, although the members still answered.
- The update that opens a generation was first merged with a concurrent change of the list of log nodes. A tool could then return from `--store-only` just before a generation opened. The two now conflict.

## Cost on the primary

At 20,000 writes/s with two followers that probe continuously, 37% of the control thread's time was `sendmsg`, mostly the wakeup of the receiver: 15% for batches to the members, 10% for proofs to the members, 7% for the
stream and 6% for probe replies. Validating and applying the writes took 22%. A proof now asks the two members that answered last, and the third only after a failure or 0.5 ms.

On a follower, waiting for proofs took under 2% of the readers' time with a tenth of the reads `LATEST`, so publications are not coalesced. Delaying the stream would also make every routed read of a busy tenant wait.
The checkpointer did wake for each batch, and now has a signal of its own.

**Polling on the control thread** was tried at 10,000 writes/s, in three alternating runs of 6 s. The median was 1.00, 1.08 and 1.10 ms with it, and 1.09, 1.11 and 1.18 ms without; the p99 2.9 to 3.4 against 3.2 to 5.1 ms.
That is about 5% for a whole CPU, which followers do not have to spare, so it was left out. The rest of the millisecond is five wakeups of about 45 µs, half a cycle of waiting for the batch in flight, and the commit itself.

## Conflicts

A failed write waited for the next batch, an empty one if need be, whose commit proves the term. When 16 clients contend for one row, the losers' empty batch is then in flight just as the next winner arrives.
With log nodes, the proof is now a probe of the members, which needs no sync. It keeps its place in the order of batches, so a conflict still reveals only committed writes.
