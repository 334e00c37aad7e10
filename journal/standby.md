# A standby that follows its source

**Problem.** A copy is as old as its last run, each run gives it a new database id, and its followers then exit. The loss of a region lost everything since that run.
The target: at 10,000 writes a second and 70 ms between the stores, lose at most 5 s, and resume writes within 10 s.

## What the standby is

| Option | Verdict |
| --- | --- |
| Repeat `fstore copy` in a loop | Each run lists all packs, writes a full catalog and draws a new id. No follower survives it. |
| Replay the change feed into a second primary | Positions differ, so no token survives. It needs a running primary and repeats all compactions. |
| The store's own replication | It has no order, so a root can arrive before its packs, and a segment before earlier ones. |
| **The source's objects under their own names, in a safe order, with a root of its own** | Chosen. This is a duplicate, which nodes already knew how to read and to take over. |

The root's location is `standby of BUCKET/PREFIX/`. It matches no real location, so the prefix is a duplicate even if both buckets have one name. No stored field was added.
The root has no primary address, no log nodes and no generation, so no node of the standby knows an address of the source. It has no history either: that would need the held packs
and a day of log, and would delay purges by the window. Format 5 is required, because a follower of 0.4.0 would take the end of the log for a proof of freshness.

## Fencing

A primary can start at any moment, and the copier can be paused for any time.

- **Roots** are replaced with `If-Match`, so the claim stops them.
- **Segments** are written with `If-None-Match`, at most 32 ahead of the first unfinished one. The seal stops them, as it stops a deposed primary.
- **Terms.** After a failover of the source, the copier would write names of the very term that a primary of the standby claims. So it raises the term in the standby's root before it writes any object of that term.
- **Imports** have names from their lease id. Their packs are copied only after the log that has the lease. A resynchronization has no such log, so all packs are written with `If-None-Match` too.
- **The position gap.** A duplicate's first claim records where its log ends. A standby's log grows between that read and the seal, so tokens that had arrived would get `DIVERGED`.
  The primary therefore claims, seals, and only then records the gap with a second update of the root. If it fails in between, the next candidate finds a standby again.

## The log

A segment states how many earlier ones were in flight, and readers use that to detect a lost object. With a fast source that count is 0, and honoring it allows 14 segments a second over 70 ms,
where the source writes 80. The copier therefore encodes each segment again with the largest count. The bytes are the same in every run, so a restart compares the segments after the standby's checkpoint
instead of searching for the end of its log.

The copier reads only the source's store. Subscribing to the primary would save the 250 ms for which log nodes hold a write, but needs a second path and a node's rights.

The first version read the source only with `LogCursor`. That finds the end of the log by reading ahead until a "not found", and then lists, reads and confirms: about ten round trips. At 10,000 writes a second
and 70 ms to the source, the lag reached 5.0 and 6.6 s in two runs without log nodes. Listing first and reading the listed segments at once lowered that to 1.7 and 2.0 s. The cursor remains for seals and errors.
With log nodes the lag still reached 4.2 s, because their segments exceeded the size limit of those reads. With a limit of 5 MiB it was 1.0 s. Writes resumed after 2.5 to 7.4 s in all runs, on an overloaded machine.

Runs with random kills, pauses, failovers, imports and a second copier found no wrong row, but two cases in which `fstore inspect --verify` reported damage. It expects every full catalog that a retained manifest
names, and a seal for every earlier term. The copier now provides both. The seals of skipped terms are written just after the root, since before it they would prove a hole in the log. A primary that claims
the standby in that moment leaves them missing, which harms nothing but that report.

## Holding the source's objects

A lease for the whole run would hold packs that the copier has long copied, and each new one is a write and a checkpoint. The retention of 60 s covers an ordinary lag, so the copier holds nothing. Only a
resynchronization takes a lease. It ends after `--retry-timeout` if the standby's store is down.

## Freshness

A follower proves two bounds. One covers what any node has served, and is needed for the first read of a connection. The standby's log proves that for the standby's nodes. The other covers acknowledged
writes, and is never proven. Deriving it from the times in segments would compare the clocks of two regions.

## Purges

No primary lists the nodes of a standby, so a purge did not reach their disks and hot sets.

| Option | Verdict |
| --- | --- |
| The followers register in the standby's `nodes`, or the copier in the source | Both may have only read access. |
| A follower erases its free blocks after every full catalog | Those come every few seconds under load. |
| **The purge always leaves the object `erasure`, and the copier passes it on for the address `*`** | Chosen. Nodes already poll that object, so one that returns is covered too. |

The tool cannot discover a standby, so `--standby` and `--standby-node` name what it waits for. A node repeats the erasure after each start, as a missed node always has.

## An independent audit

A model that had not written the copier read it, and aimed one fault at a time.

- **A rollback of the source to after the standby's checkpoint went unnoticed.** Only the checkpoint was compared, so the copier replaced acknowledged writes in the standby's log by the
  new history. The copier now reads the end of the standby's log at its start. It refuses a later term that begins before that end, and a position gap that contains it.
- **A late root update of the copier could lose every write since a switch.** MinIO can ignore the condition of such a PUT, and nodes then restore the backup of the root. They skipped that check for any
  duplicate, so with no primary running, the next one took the standby over again. If the new log had been collected it started without its writes, and otherwise not at all. A backup in a standby's
  prefix now proves a switch: nodes restore it, and a copier refuses the prefix.
- **A token of a term that the standby had not seen got `BEHIND`** until the first write. Such a term starts at the Unix time in microseconds, far above the standby's gap of 2^44 to 2^45.
  The gap now starts from the clock too. An empty segment with a term gap would also do, but costs the takeover a further PUT.
- **The log waited for all packs of an import,** because their sizes came only with the commit. The copier now lists the packs of each open import, and finds a pack's directory from its end.
- The lag covered only the log, so checkpoints could fall behind without an alert. They now have their own.
- Followers tried to reach the address `''`, and reported `stale` and `primary_unreachable`. Two example alerts fired all the time, and none covered the lag.

These found nothing, on the page store and on MinIO: a copier killed or delayed at each request of a resynchronization, followed by a switch, a failover and imports; a candidate killed before its seal,
its second root and its gap; deadlines and a feed consumer across a switch; the tools, run on the standby. On the page store only: a seal that a late segment has overwritten; repairs
of the source and an accepted loss of its log nodes; six switches in a row. Eight runs of 25 s had random kills and pauses of one or two copiers, failovers,
imports, restores and purges, half of them with log nodes. Each scan of the standby's follower, about 1,200 in a run, equaled the source's state at its position.

## A larger database

4 GiB of JSON rows in 16,000 tables are 1.7 GiB of packs. The shop workload wrote 10,000 rows a second from before the first copy, with the profile `s3`, 70 ms to the source and a history of 24 h.
All processes shared four CPUs of an overloaded machine, and each row is one run.

| Link | Log nodes | Current after | Then the highest lag | Copier's CPU | Its peak memory | Writes resume after |
| --- | --- | --- | --- | --- | --- | --- |
| Unlimited | 0 | 9 s | 1.3 s in 100 s | 0.10 cores | 534 MiB | 1.0 s |
| 36 MiB/s | 3 | 58 s; the checkpoint after 95 s | 2.5 s while the checkpoint caught up, then 1.3 s | 0.09 cores | 286 MiB | 1.0 s |

The source wrote 17 MiB/s, and neither run needed a second resynchronization. In the second run, an import uploaded 400 MiB in 1.4 s and committed at once. The lag rose to 15 s, of which the link needs 11 s.
Only a commit that waits for the standby could avoid that, and the source does not know its standbys. A staged import leaves that wait to the operator.

## Garbage

The copier runs the primary's collector on the standby. That collector deletes the unused objects of earlier terms, which would include the packs being copied for a checkpoint of the previous term. So it
starts only with a checkpoint that the source has had in the term of the standby's root.
