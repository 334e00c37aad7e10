# Access control

## Problem

Thousands of merchants share one database, and none may read, list or detect another's tables. The check sits on a read
path of a few hundred nanoseconds. Password hashes must be slow, yet a restarted follower gets all its logins at once,
and some clients open a connection per request.

Alternatives without numbers were rejected by reasoning and not built. The costs of the chosen design are in
`docs/security.md`.

## Where rights are checked

| Option | Verdict |
| --- | --- |
| A view of the snapshot per user, in which other tables do not exist | Gives `NOTABLE`, not `NOPERM`; writes need a second mechanism; the time of a lookup still depends on existence. |
| A bit per table handle and user | Memory and invalidation grow with tables times users, and a missing table needs the prefix check anyway. |
| **From the arguments alone, before the command runs** | Chosen. No state, so nothing can leak. One binary search in a sorted, minimal prefix set. |

Three places look at a request: execution, the batched lookup of gets, and the prefetcher behind a waiting read. All
three check, since a prefetch for a refused read would let a merchant load another's pages and time them.
`SessionAccess.RefusedReadsBehindAWaitingOneFetchNothing` covers it.

The check is a `switch` without a default, and an integration test compares `COMMAND LIST` with the commands that it
tries. The first of these fired within minutes, when the import commands were merged.

Write includes read: `ROW.CAS` tests a value, and `TABLE.RENAME` can move a table to a readable name, so a write-only
right would be a false promise. `INFO` is filtered by a list of public fields, so a new field is hidden by default.

With users, unpipelined gets/s were 92%, 95% and 103% of those without, in three alternating runs. The spread is larger
than the effect.

## Passwords

scrypt with 32 MiB took 290 ms of CPU time on a heavily shared machine. On two threads, 2,000 merchants would need
minutes after each restart, far beyond the 30 s in which a follower must catch up.

| Option | Verdict |
| --- | --- |
| A cheaper scrypt for all | Weakens chosen passwords, and still takes seconds. |
| Saving the verified passwords' fast digests on disk | Equals storing a fast hash of a weak password. |
| **Generated 192-bit passwords with salted SHA-256; scrypt for chosen ones, remembered in memory** | Chosen. A slow hash adds nothing to a random secret. |
| A fixed delay for failures, against enumeration | Fails when the hash queue is longer than the delay. Instead, every failure takes a real hash in the same queue. |

10,000 logins of one user whose password was remembered ran no hash. The price of remembering is that a right guess is
answered at once, so scrypt protects the file and does not limit online guessing.

Loading 2,000 users took 6 ms of CPU time, and 100,000 took 290 ms and 58 MiB.

## Revocation

A session holds an immutable version of its user, and tests one flag of it per batch. A reload marks only the versions
that changed, so other users keep their remembered passwords and never take the mutex. Three cases needed more:

- A read with `AFTER` and a long `WAIT` could return rows written after the revocation. The slow path now builds its
  reply aside and checks again.
- Commands queued in `MULTI` were checked against old rights, so a change aborts it. The first version dropped the
  transaction on logout; a client that authenticated again and retried would then have written outside it.
- A replication stream has no requests, so the channel checks before each message.

Files are polled with `stat` rather than watched with inotify, which misses the exchange of a symbolic link further up
the path. A version must be seen twice, because half of a file is often valid and would log users out.

## Failover

A refused replication connection looked like a dead primary. Two idle nodes with a wrong password would have taken over
from each other indefinitely. Treating a refusal as life without limit blocks failover when another process gets the
address, so it counts for 30 failover timeouts.
