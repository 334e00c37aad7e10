# Losses and wrong answers that stay open

Each of these is a known issue. This entry records why the remaining ideas were rejected. They were examined in the code, and built only where a section says so.

## A library without `CLIENT SETINFO` leaves its snapshot

After a reconnection, the next read has the same bytes as an ordinary read on a new connection. No server can refuse one and serve the other, so the read has to name its snapshot.
The only fix is to require `SNAPSHOT position` from [every client](named-snapshots.md). That refuses every correct program that uses a snapshot as 0.5.0 documents it for `redis-cli` and plain sockets, so it is a change of the interface for a release that may break them.
Recognizing the client by its address fails behind a proxy, and with several connections from one host.

## A duplicate with the same store URL erases the log

The duplicate's primary reads the same URL, root and objects as the original's successor would, so it needs evidence from outside the bucket's contents.

| Evidence | Verdict |
| --- | --- |
| `Last-Modified` of a permanent object, in the generation's tag | It would detect `mc mirror`, but no clone of a disk. It also changes when the original is restored or encrypted in place. `fstore repair` chooses the generation by that tag, and would then ignore acknowledged writes. |
| A store's own header, such as MinIO's deployment id | It is cloned with the disk, and S3 has none. |
| A configured identity | It is cloned with the configuration, which is why the duplicate has the same URL. |
| [Never delete another term's generation](bug-duplicate-erases-generation.md) | Each takeover leaks one, with rows that a purge must erase. |

## A deposed primary commits after two ignored conditions

Its segment has replaced the seal, and its root the successor's. The successor's first segment is the third fence, and the primary reads it before each commit. If that is not stored yet, the bucket equals one
in which nobody has taken over, so the primary cannot refuse. The successor acknowledges nothing then either, but it has already decided where the log ends. A fix has to be in the successor: it would read the sealed slot again
after its first segment, and abandon its term if that is no seal. But readers take that first segment for a seal, so abandoning needs a stored object that revokes it. That is a new stored format.

The same state explains why a follower can show the deposed primary's write after one ignored condition: it equals a candidate that died before its seal, whose predecessor's write may be acknowledged.

## A start without acknowledged writes on a full store

The late update has removed the root, the loss has removed the manifests, and the collector has removed the log. No object is left that is later than the old root, and a full store accepts no new one.
[Two attempts](root-check-and-repair.md) narrowed this. The last option is to keep the newest segments on a full store too. They can be the only space left to free, so a rare triple fault would be traded for a store that never recovers.

## Lost last segments whose only holder is silent

The candidate sees a log that ends at a free slot, and a listed node that does not answer. That is exactly what it sees after an ordinary crash of that node's machine, when the store has lost nothing.
Any rule that takes over in the second case within some time also does so in the first, if the node is silent for that long. So the only fix is to wait for every listed node without a limit, and then the loss
of one follower's machine together with the primary's stops all writes and `LATEST` reads until an operator acts. [A second stored copy](lost-last-segments.md) of each segment would only move the bug to the loss of both.

## A repair undoes a purge

The repair only goes back to such a checkpoint if all later ones are unreadable, and its packs are the only copy of the other rows, so it cannot refuse or delete them. Only a primary writes packs, and none runs during a repair.

**An attempt.** The next primary read the marks in `purges`, and sent the steps of a purge to its own checkpointer, in 48 lines. The tool's plan loads the whole catalog and the packs' directories, which no node's memory bound covers,
so the primary merged the marked tables and then rewrote every pack with a dead page. `test_repair_does_not_undo_a_purge` passed. In one run, one deleted row was purged beside 1,000 other tables with 200 MB, of which a tenth was overwritten before each line:

| Run | Rewritten packs | Live MiB |
| --- | --- | --- |
| `fstore purge --prefix` | 2 | Under 1 |
| The first primary after the repair | 98 of 188 | 89 |
| The second primary | 68 of 129 | 124 |
| The third primary | 51 of 103 | 137 |

It was not kept. A node cannot clear the mark, since it can neither delete old versions nor confirm other nodes' disks, so every takeover repeats the work. The history also keeps each replaced pack for its window.
So about half of the database is stored again, unasked, in a store that has just lost objects, and a full store deletes history. The operator would still have to run the purge for its proof.
What is left to try is a stored record of the primary's progress, which is a new format, with a bounded walk of the directories.

## A late update hides a generation that has no backup

**An attempt.** The primary waited for the backup of the root before its first commit on a [new generation](bug-root-update-hides-generation.md). While the store refused only the PUTs under `history/`, with 503 or 507,
5 of 5 writes after the switch were indeterminate, against none before. The root already names the generation then, so the primary cannot go back to the old one without a further update.
The same wait would follow each replacement of a log node. It was not kept: one fault would stop all writes, while the loss needs that fault, an ignored condition, a crash and two unreachable log nodes.

## A session on several connections reads backward

Without `AFTER`, the read on the second connection has the same bytes as that of an unrelated client, and a lagging node may serve that one. So the node would have to treat every read as `LATEST`,
which costs each a round trip to the primary, and ends all reads without one. Only the client knows which connections belong together, and the project's clients pass the position.

## A duplicate, or a rollback with a slow clock, accepts a foreign token

Both histories begin with the same objects, and neither can reach the other. Only the clock or chance can then give them [different positions](position-gaps.md), so certainty needs a token that names its history.
Tokens are integers of 53 bits that clients compare, and a million gaps of 2^33 would use them up. A longer token is a change of the interface.

## An import id is issued again after a rollback

The rolled-back store does not show how many ids the discarded history has issued, so [ids are certain to be new](bug-import-ids-reused.md) only if none is ever ahead of the clock. With 31 bits that allows one lease a second,
so the last of 60 parallel importers would wait for a minute, and wrong clocks would still repeat ids. A check value in the id that `--stage` prints would stop the wrong commit. That changes the tool's interface, and was not built.

## Rows outlive their deadline while clocks disagree

A primary with a fast wall clock gets the same readings as one whose store is behind by as much. Expiring by the later clock loses live rows in one case, and expiring by the earlier one keeps due rows in the other.
Only a third clock or stored state separates them, and [both were rejected](log-clock-range.md). Storing both clocks would repair durations, but needs a new field in every deadline or log record, and leaves absolute deadlines as they are.

## Usage is lost when a node stops

After a crash, exact counts need a durable write for each read. After SIGTERM, a node could store its counters, which needs a new kind of object with its own collection and erasure, since it has the names of tenants.
A follower with read-only credentials could not write it. Until then, run `fstore usage --state` during `--drain-period`, after the load balancer has removed the node.

Both nodes have answered a hedged read, and neither knows which reply the router used. The router could report the discarded ones, but its counters end with its process too, so the sum could then decrease.
