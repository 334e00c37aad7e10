# A duplicate erased the generations of its original

**Symptom.** A bucket was duplicated into another store under the same name. Its primary recovered the generation that the root named, and deleted all generations of the database up to its term, every 5 s.
If the original's primary had crashed, no successor could take over, and `fstore log --recover` lost its last writes.

The two stores can be identical byte for byte, so nothing in them tells a duplicate from a database that was moved.

| Option | Verdict |
| --- | --- |
| A list of the own generations in the root, or a marker object for each | The duplicate has the entry of the generation that matters most, the one that was open when it was made. A repaired root would lose entries. |
| Delete a recovered generation only after `--retention` | It only postpones the loss, and delays the reuse of a full log disk. |
| Never delete a generation that is open | A restart of a log node seals all, and so does the duplicate's takeover. |
| Treat the store as a duplicate if the root's primary is foreign | The original's primary may be down. With a reused address, the original would discard its own tail. |
| Refuse a cold start at another endpoint | Nodes of one cluster may use different hosts. |
| **Delete only generations of a known endpoint** | Chosen. |

**Fix.** The upper half of a generation's nonce is a hash of the store's host and port. A primary deletes a generation only if that is its own, or that of a primary that has passed its challenge.
No message or stored layout changed. Sealing and reading another's generation stay allowed, since they lose nothing. A repair of a lost root uses the same rule to choose the generation.

**Cost.** After a crash and a cold start at another endpoint, the last generation stays on the log nodes until their directories are replaced. A purge reports that.

**Limit.** One URL that names different stores on different machines, whose nodes yet reach the same log nodes.
