# One interface to the log

## Problem

A quorum log is to commit about 5,000 small batches a second on log nodes, and upload them as today's segments a few times a second. The code assumed
that one commit is one slot in the store: the sequencer tagged replies with slot sequences, the writer sent PUTs, the term verifier read the root, and the
takeover wrote seals.

## Structure

| Part | Library | Knows |
| --- | --- | --- |
| `Log`, `LogAppender` | `cluster/replication/log.h` | Batches, positions, terms |
| `LogWriter` | `cluster/primary` | Grouping records into batches, and committing them in order |
| `StoreLog`, `LogTailer`, `TailRecovery` | `cluster/store_log` | Reading, finding the end, sealing |
| `StoreAppender` | `cluster/store_log` | One batch is one segment, which commits after a read of the root |
| `SegmentUploader` | `cluster/store_log` | Numbering slots, `in_flight_count`, repeating a PUT, recognizing a seal |
| `read_log_object`, `LogListing`, `log_objects.h` | `storage/log` | What a slot holds, and how the log is listed. Tools use it without a node. |

Options for the append side:

1. Make `LogWriter` itself the interface. Each log would repeat the grouping, the positions, the gap and the ordered commit, and a switch within a term
   would have to move that state between two writers.
2. Let the writer encode batches, and pass bytes. The header has the slot and `in_flight_count`, so the writer would still number slots.
3. The writer passes a header and records, and gets the bytes and a task that finishes at the commit. Chosen. It adds no executor hop to a commit.

## How the quorum log plugs in

**Appending.** `open_appender()` returns one appender for the whole term, which owns one `SegmentUploader` and the current generation, if any.

- `get_limits()` returns the window and spacing of the current mode. The writer asks before each batch, and again after each commit.
- With a generation, `append_batch()` encodes the batch, and its task sends it and waits for two members. Committed batches are collected, in order, into a
  `SegmentBuilder` for `upload_segment()`. A batch with a cut must end its segment, and one with a gap must start one. The uploader only checks the window of 32
  segments, so its caller has to wait for it. `SegmentBuilder` still needs a method that appends another builder.
- Without one, it does what `StoreAppender` does. That class owns its uploader today; pass it in by reference, so that both modes number the same slots.
  Its `find_final_batch_count()` converts batch counts to slots by a fixed offset, which must be reset at each switch.
- A switch is internal to the appender. While the root's update is unresolved, the tasks of new batches wait. Their slots are assigned at the call, so
  close the open segment at the switch, and give each waiting batch a segment of its own. Batch indexes continue, so the sequencer notices nothing.
- `confirm_term()` asks the members. `TermVerifier` calls it once for all waiting probes.
- `find_final_batch_count()` need not resume with a generation. The writes in flight then get `INDETERMINATE`, never `READONLY`.

**Sealing.** `seal_earlier_terms()` gets the stored claim, and so the generation. It seals the members, calls `StoreLog::seal_earlier_terms()`, uploads the rest of
the longest tail with a `SegmentUploader` from the returned `free_slot`, and returns `catch_up()`. It must not call the store's seal again after that upload: it
takes objects in the claimed term for those of another node. Replacing the generation changes the root, so `take_over()` must then read it again for `Leadership::root`.

**Reading.** `catch_up()` returns a proof of freshness. With a generation in the root, the end of the store's log is none, so `LogEnd` needs a flag that
`Follower` checks before `certify_freshness()`.

## What still counts segments

These are right as they are, since they concern stored segments: the log floor, checkpoints' `next_slot`, the limit of 40,000 segments after a checkpoint
(`primary.cc` reads it from the snapshot, not from the writer), garbage collection, the history and the tools.

These assume that a batch is a whole segment, and have to change:

| Code | Assumption |
| --- | --- |
| `Engine::apply_segment`, `stage_segment_slice`, `SegmentApplication` | Duplicates and gaps are recognized by the slot's sequence, and each batch advances `next_slot`. A batch needs an index within its segment and a mark for the last one, and a stored segment must be applicable after some of its batches. |
| `StartStream`, `LogPublisher::publish_segment` | The stream resumes at a sequence, which is the engine's cursor. The buffer holds 4,096 entries. |
| `RecentSegments` | It keeps what was applied, and `TailRecovery` stores that unchanged. With a generation, the members have the tail instead. |
| The takeover notice, and the candidate's measure of progress | Both use the snapshot's `next_slot`. A veto must reach the store, so it has to force an upload. |
| The checkpointer | It takes an applied cut for a stored one. It must wait for the upload. |
| `TermVerifier` | Its spacings of 5 and 50 ms are chosen for the price of a GET. |
