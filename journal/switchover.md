# Planned switchovers

**Problem.** `PROMOTE` was an ordinary takeover, so the writes in flight met the seal: 62 to 96 were indeterminate at 1,000 writes/s.
A primary that got SIGTERM finished its writes, but its successor then waited for the failover timeout.

| Option | Verdict |
| --- | --- |
| The old primary resolves each write afterwards: those before the seal have committed, and the others have not | It needs no message, and would work with any successor. But the replies come after the new term has appeared, when a router has given up on them. |
| The old primary writes the seal and names its successor | A second way to change the term, whose safety would need its own argument |
| **The candidate asks the primary to suspend its writes, and then takes over as always** | Chosen. Every message may be lost and every timeout may be wrong, at the cost of indeterminate writes only. |

A candidate asks once per `PROMOTE`. Otherwise one that cannot write the root would keep writes suspended for all 30 s of its attempts.

A stopping primary tells all followers, because it does not know which are promotable; if several try, the root update picks one. The
request of a willing one tells it to stay until it can name the successor in `READONLY`. A client cannot tell a write that met a closing
connection from one that committed, so the node then stays until no write has arrived for 100 ms, or for at most 1 s.
