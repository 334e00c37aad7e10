# How a log node stores batches

**Problem.** A commit should cost one round trip plus one `fdatasync`. The file must be bounded, survive torn writes, create a generation within a
switch's pause, and not keep rows that a purge has erased.

## Options

| Layout | For | Against |
| --- | --- | --- |
| Files per generation | Deletion is an `unlink` | A create needs a directory sync and zeroed files. Appending to a file, or writing blocks that were only `fallocate`d, makes each sync commit the file system's journal. |
| One ring | Simple | An idle or orphaned generation blocks it, and it cycles through its whole size, so 4 GiB must be zeroed first |
| Chunks of one file, each with a header | Independent generations | A transaction of 64 MiB spans chunks, so a torn write leaves a hole before intact data. A damaged header hides a chunk. The active chunk keeps trimmed rows. |
| **Self-describing frames in zeroed extents of one file (chosen)** | One frame per sync, valid or not as a whole. Damage to one hides no other. | A start reads the whole file. Trimmed blocks are written a second time, with zeros. |

Only the last was built; the others were rejected by argument.

A create is an empty frame, and so is the record of the end after everything has been trimmed. A member reports the end of its last intact
frame, and returns nothing for a batch that it lacks before that. So "trimmed" and "damaged" are one case, and neither looks like "empty". A damaged last frame cannot be
told from a torn one. That is the model's old disk, which recovery allows for.

Zeroing on every trim makes erasure a consequence of ordinary work: a purge only has to wait for the reply to a trim. It also means that no scan meets a stale frame.

## Recovery as one question

The first plan was to collect a quorum of tails, and then read from the longest. That needs further rules for a member that fails in between, a hung disk, and a damaged
batch that no other member has. `TailRecovery` instead reads the next batch from whichever member delivers it first, and stops when that batch is provably uncommitted.
A member that cannot read it counts as "unknown".

## Identity

The model has three distinct members. In reality two addresses can lead to one process, and an operator can clone a disk to replace a lost one. Each member therefore
knows the generation under an id that includes the hash of its address in the root. Any other process or disk answers "unknown".

## Mistakes

- The writer first took its batches and then waited for space. On a full disk it could then never write the empty frame that lets the last frame be erased. Found while writing
  `TrimOfTheLastFrameMakesRoomForAWaitingOne`.
- A channel checked its user's right only when it sent, so a revoked user's next request would still have deleted a generation. It now checks on receipt too.
- The two disk threads first shared a descriptor. Linux reports a failed write-back once per open file, so the erasing thread could have consumed the error of a frame.
