# Where the log is durable

**Problem.** An acknowledged write must survive the loss of every node and disk, and a position that a follower reports
must survive that follower's crash. The latency budget is twice the store's PUT p99, at no more than 100 PUTs a second.

| Option | For | Against | Verdict |
| --- | --- | --- | --- |
| Local fsync on the primary, asynchronous upload | About 0.5 ms | Loses acknowledged writes with the primary's disk | Rejected |
| A quorum of nodes' disks | 1 to 2 ms | A second durable system with membership changes; "every node lost" still loses data | Rejected |
| Segments in the object store, one in flight | Trivial ordering | A write waits for the previous PUT and its own: up to twice the PUT latency by construction | Rejected |
| Segments in the store, several in flight, acknowledged in order | One durable system; followers need no disk | Holes after a crash | Chosen |

Only the chosen option was built; the others fail a requirement on paper.

## Details that took thought

**Sequences continue across terms.** The first sketch numbered each term's segments from 0, and then "is this node ahead
of that checkpoint" needs the length of every earlier term. With one sequence for the whole log, a term starts at the
sequence of its predecessor's seal, and every comparison is between two integers.

It also makes a false seal harmless. A paused candidate can create a seal in a slot that garbage collection has freed.
A lagging reader that follows it looks at the same sequence in later terms. Those terms began later, so the slots are
empty, and an empty slot counts only after a root read shows that the floor is not past it. So seals need no floor check
of their own, and a follower can cross a genuine seal even after the new primary has checkpointed.

**No separate log floor.** The floor is the newest checkpoint's next sequence. Deletion trails it by the retention time.
The cost: "empty and below the floor" is ambiguous, because the segment may have been written just after the GET. The
tailer resolves it by asking again; empty after the floor was already known to be past it means collected.

**Seals have no content.** Two candidates write identical bytes, so neither needs to know whose seal it is, and the
collector recognises seals in a listing by their size, without a GET.

**PUT pacing.** A fixed 12.5 ms spacing gives 80 PUTs a second, but would add up to 12.5 ms to a lone client on a store
that answers in 2 ms. A token bucket only postpones that. The rule is therefore: start at once when nothing is in
flight, else keep the spacing. On S3 the rate stays at or below 80; on a faster store it is bounded by the latency.

**A failed validation waits like a write.** `EXISTS` caused by an in-flight create reveals that record, so the reply is
held until the record is durable. The first version replied at once when nothing was in flight. A review pointed out
that a deposed primary that has not noticed yet then answers `CONFLICT` from old data: true at the position that it
names, but not linearizable. A failed write now waits for the next segment, which is sent even if empty. That is the
same proof that a successful write gets, it uses up no position, and it removed a special case.

**Considered, not built:** using a successful segment PUT as the proof that the primary still holds its term. It is
sound, as seals are never deleted, but a PUT takes nearly twice as long as the GET of the root, and an idle database
would still need the GET.
