# Writing only the two newest stored formats

## Problem

Version 0.4.0 wrote stored formats 1 to 4, and ran together with nodes of 0.2.0 and 0.3.0. Each protection that format 4 added therefore had a second,
unprotected code path. Four known bugs that lost data or gave a wrong answer existed only there:

- Without ages in the root, a starting process took them from the store's clock, and expired history early if both clocks were ahead.
- A purge did not know a disk cache that was replaced or absent under a primary of 0.3.0, and reported complete erasure.
- `fstore status` and `fstore upgrade` did not know a follower that had fallen silent under a primary of 0.3.0.
- `fstore inspect --verify` missed a lost last shard of an outdated catalog.

## Who migrates

| Option | Result |
| --- | --- |
| Refuse old databases, and require `fstore upgrade` of 0.4.0 | Rejected: an old backup could not be recovered without the old program. |
| Every writer of the root migrates it | Rejected: `fstore history --keep` would stop a running cluster of 0.3.0. |
| The claim of a term migrates the root | Chosen. One compare-and-swap deposes the old primary and changes the format, so no primary of this version sees an old format. Old programs stop at the root's version. |

The migration ends at format 4, not 5, so that nodes of 0.4.0 keep running. Tools that write refuse an old format. The one exception is the repair of a
damaged or outdated root, by a node or by `fstore repair`. It keeps the format, because no primary can migrate the database before it.

## Ages

A root of format 3 has no ages. They now start at 0, which can only keep history longer, by at most one window. That removed the reads of modification
times from `CheckpointAges`.

## Disks that nobody recorded

Version 0.3.0 lists disks only in `members`, drops them after 5 minutes, and gives all disks at one address the same id. A primary still copies `members`
into `nodes` before it replaces that object. The first plan stopped there, but no object names a disk that 0.3.0 had already dropped. Only the operator knows
about it, so a purge exits with 3 until `--forget unrecorded` confirms that none remains. The key namespace 0 identifies these databases without a
new field, including those that 0.4.0 raised to format 4. If `nodes` is lost, or a primary of 0.4.0 rewrites it, the purge asks again.

The suite imitates 0.3.0 by deleting `nodes`, and fences nodes of 0.1.0, so that CI builds two releases instead of three. Both tests also passed once with the real 0.3.0,
where a disk cache that was kept through the migration was not named.

## What stays

| Code | Reason |
| --- | --- |
| The merge policies of formats 1 and 2 | A follower repeats the merges of a primary of 0.4.0, which may still write them. The tests also need them to build the trees that old databases have. |
| Log checks without in-flight counts | The log of an old database is read before and during its migration. |
| Cached packs without a trailer | 0.4.0 keeps the disk caches of 0.2.0, and this version keeps those of 0.4.0. |
| Reserved fields in replication messages | Fields are positional, and 0.4.0 sends and reads them. |
