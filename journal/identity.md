# Identity of the primary

## Problem

Every process trusted the address in the root. On 0.1.0:

- An import with `--replace` into a copy of a prefix committed on the original's primary, which attached packs that only
  the copy had. The original's table was lost.
- `fstore primary` on the copy followed the original, served its later writes, and exited when its own root looked rolled back.
- After another database got a dead primary's address, an export took that database's position for its own and returned
  10 of 20 acknowledged rows, or waited for ever. Followers sent writers there.

Reading the code found four more: `fstore bench` took its primary from the root; `--resume-dir` matched its lease by
database id and number, so it continued, and committed, another importer's lease in a copy; the Python client kept using
a learned address after another database had got it; and the primary never looked for an import's packs.

The hot set and the page caches need nothing: the first is read from the node's own store and is a hint, and pages are
verified by a checksum in their reference.

## Options

| Option | Result |
| --- | --- |
| Compare `database_id`, the term or `primary_nonce` | All are in the copy. |
| Compare store URLs | One store has many names, and `127.0.0.1` names many stores. |
| Give a copy a new id when it gets a primary | A takeover cannot tell a copy from a failover, and segments carry the id. |
| Check each pushed segment against the store | Safe, but costs what tailing the store costs, and proves nothing about freshness. |
| One object, overwritten with the challengers' nonces | A late PUT of a deposed primary overwrites it, and a good primary looks foreign. |
| A new object per challenge, with the challenger's nonce | Works, but the PUT rate follows the number of challengers. |
| **A new object with a name that the responder draws after the request** | Chosen. Its existence is the proof, so concurrent challengers share it: at most 10 PUTs a second. |

The first design had one proof per connection. A lagging follower reconnects every 50 ms, and on a full store a
reconnection would have lost a proof that could not be repeated. So a proof belongs to the responder's process, named by
a random id that is never stored. Any node answers, whatever its role, so followers can later verify each other, or rely
on the ids in the primary's list of subscribers.

A writer also writes an object that the primary must find. That fails in a replicated bucket, and it recognizes a copy
while the original's store is full. A promotable node applies nothing before both directions have passed: it could
otherwise take over with segments that its own store lacks.

The garbage collector deletes the objects. An exchange that took longer than the retention period therefore counts as
inconclusive. Keys in term 0 of the log would have needed no new listing, but are easily mistaken for data.

## A primary of 0.1.0

This held for version 0.2.0. Version 0.3.0 deleted these weaker checks, and neither trusts nor replaces such a primary.

It closes a stream at any unknown message or trailing byte, and its `REPLICATE` takes no argument.

| Way to announce the handshake | Result |
| --- | --- |
| Send a `Hello` and reconnect if the stream closes | A node that is not the primary closes it too, so a new primary could be taken for an old one. |
| A marker in the follower's address | It appears in the old primary's `INFO`. |
| A probe with a reserved time | The old primary's echo waits for the store, and its segments have started by then. |
| **A reserved `next_sequence`** | Chosen. The first reply tells the version, and an old primary sends no segments. |

A follower of an old primary takes rows and freshness from the store alone, as it does without a primary. It could have
started to trust the stream after seeing a new root of that primary appear in its store, but an idle primary writes none,
so both paths would have been needed.

An idle old primary and an identical copy cannot be told apart: nothing that a follower may send makes it write, and
changing the root to see whether it notices would stop its checkpointer. Treating it as foreign would cause a takeover in
every idle upgrade. So it counts as the primary until it pushes a root that the follower's store does not have. Tools can
do better, because a lease of 1 ms makes it write a checkpoint at once.

## Measurements

Six nodes, 16 writers, latency profile `s3`, a 32-core machine with a load average of 25. Three alternating runs, each with
four follower restarts and one kill of the primary.

| | 0.1.0 | With challenges |
| --- | --- | --- |
| Restart to serving | 0.17 to 0.49 s | 0.16 to 0.30 s |
| Kill to the first acknowledged write | 1.94 to 2.07 s | 1.93 to 2.07 s |
| Kill to a redirect to the successor | 1.94 to 2.07 s | 1.93 to 2.07 s |
| The primary's PUTs a second during the restarts | 67 to 69 | 67 to 71 |

The challenge runs beside the recovery from the store, and beside the successor's sealing.

## What went wrong

- The simulation's fault injector took every PUT of a node that is not the primary for a seal, and stalled it. With the
  store check's PUTs, 46% of the seeds had no takeover instead of 7%, and every seed still passed. Only the lower failure
  counts of the mutations showed it. Challenges and the store check are now exempt from that fault.
- Gaps in the replication stream occur in 7% of the seeds instead of 25%, probably because a stream now starts after
  the challenge, when the follower has usually read the log.

## What remains

- After a power loss, a follower names the old address until its stream has been idle for 1 s. `primary_id` lets a client notice.
- A follower with read-only credentials accepts the primary of a bucket whose replication is faster than one GET. It
  serves that database's rows, and exits if it finds its own root behind one that it has received.
- A session token does not name its database.
