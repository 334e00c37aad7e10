# A proof from the store omitted lost segments

**Symptom.** The store lost the last segments while the primary was down. A follower that lacked them found the end of the shorter log, and served `LATEST` without acknowledged writes
that another follower had. The simulation found it in 3 of 3,000 seeds.

| Option | Verdict |
| --- | --- |
| A node that has the segments puts them back | It must notice the loss first, and reads are stale until then. Followers may have read-only credentials. |
| No proofs from the store | Fresh reads would need a primary, which is a promise that the mode without log nodes makes. |
| Ask the other nodes once for each free slot | A primary that this node cannot reach may fill that slot later, and the store may lose it then. |
| **Ask the other nodes for every proof** | Chosen. It is the takeover's request, on connections that stay open while proofs come from the store. |

The query runs beside the read of the log, so it adds no round trip. The proof counts from the start of the query. A node that does not answer is waited for once, and left out until it answers again.

**A node that is ahead is no proof of a loss.** The segment may have been stored just after this node's read, or the other node may use a duplicate with the same name. A challenge would need write access.
Instead the other node looks for the slot in its own store. If it is missing there too, the proof is refused. Otherwise this node reads the log again: the slot is then either filled, or the stores differ.

**Cost.** A message to each node per proof from the store, and a GET of `nodes` every 2 s in that state. Nothing while the primary's stream works.

**Limit.** As for a takeover, only nodes that `nodes` lists and that answer are evidence. Nodes of 0.4.0 do not answer.
