# One rule for changed users on nodes and routers

## Rights that change during MULTI

**Problem.** A node aborted an open transaction on any change of its user's rights. A router sends the transaction whole at `EXEC`, so there it failed only if the new rights forbade a command.

| Option | Result |
| --- | --- |
| Abort on routers too | A router has no users file. It would need a version of the rights from the node that checked the first command, and a condition on `EXEC`. Nodes reload their files at different times, and those of 0.4.0 have no such version. |
| **Check the rights at `EXEC` on nodes too** | Chosen. The abort only stood in for that check. A transaction no longer fails because its user has gained a right. |

A node repeats the check only if the rights have changed since `MULTI`. `test_transaction_needs_the_rights_at_its_exec` runs on both, and fails on 0.4.0. It replaces an expected failure that required the first option.

## NOAUTH in a routed snapshot

**Problem.** A router ignores `NOAUTH` on a pooled connection that logged in before the client did, since the client's newer login has succeeded. In a snapshot it answered `EXPIRED` then, even if the password had really been revoked.

The snapshot's connection has served `SNAPSHOT.BEGIN` after the client's login, so a later `NOAUTH` is newer than that login. It is now outdated only if the client has logged in again since the snapshot's last served read.

A read of a snapshot that is already lost, or that names another one, reaches no node. Requiring a verified login first was rejected: the snapshot is often lost because no node answers, and the client would then get `UNAVAILABLE` and retry in vain.
So the router sends an `AUTH` if it has a usable node, and acts only on `WRONGPASS`. One check covers all reads that have arrived before it.
