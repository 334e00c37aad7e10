# Restoring the last segments of the log from a node

## Problem

A lost segment is revealed by a later object. The last segments have none. A test killed the primary, deleted the segment of an
acknowledged write, and started a new primary. It sealed the empty slot, and the write was gone, although a running follower still served it.

## Options

| Option | Result |
| --- | --- |
| Write each segment twice, or a marker after it | Doubles the PUTs, adds one to each commit, and a rollback of the bucket removes both. Not built. |
| A follower that sees a claim reports to the candidate | It learns of the claim by polling the root, which is slower than the seal. The candidate would not know how long to wait. Not built. |
| The candidate only asks for the nodes' ends, and stops if one is ahead | Safe, but a follower without `--promotable` has no way to get its rows into the store. |
| The candidate asks, and copies the segments back | Chosen. It falls back to the previous row if the node no longer has the bytes. |

## Design

- Every node keeps the encoded segments from the log floor on (`RecentSegments`), at most 64 MiB. That is about a second of writes.
- The candidate reads `nodes` and asks each address after its claim. Asking during the claim would save nothing, because the queries overlap
  with the two round trips that find the end of the log, and it would miss writes acknowledged during the claim.
- The first query needs no store request and no proof of identity: it only selects the nodes that are ahead of the free slot.
- Such a node may belong to another copy of the database. The usual challenge makes the node write an object, which a follower with read-only
  credentials cannot. The claim already contains a new random nonce, so the node reads the root and returns that nonce.
- A different nonce can also mean that a second candidate has claimed a later term. Sealing then would drop the segments for that candidate too,
  so the first one reads the log and the root again before it seals.
- The segments go back into their own slots, in order, with `If-None-Match`. The takeover then continues as if nothing had been lost. A lost seal between
  them is written again by the ordinary loop.
- A planned switchover skips the queries, because the old primary has reported its end.

## Timeouts

The first version waited 300 ms for every node. `PausedPrimaryDelaysPromotionBriefly` then exceeded its second, since the paused primary is
one of them. The old primary has usually been silent for the failover timeout already, so it now gets 100 ms. A killed node refuses the connection, and costs nothing.

An independent tester (a model) then paused the only holder for 2 s while a primary started, and the write was lost. A starting follower served `LATEST` without it in the same way.
A node that has followed a primary is itself evidence of nearly all segments, but a starting one is none. It now waits 5 s longer for listed nodes other than the old primary, which delays a start beside
a paused or unreachable node by that time. No timeout covers every pause, and waiting without one would make each follower a single point of failure.
The test is `test_starting_node_waits_for_a_paused_follower_that_has_the_lost_segments` in `tests/faults/test_log_damage.py`.

## Limits

- A node is found only if `nodes` lists it, so it must have reached some primary. If `nodes` and its backup are unreadable, only the old primary is asked.
- A hole that later objects reveal is not filled from other nodes. Readers stop there, as before.
