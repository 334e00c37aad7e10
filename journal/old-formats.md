# Writing only the newest stored format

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

## Format 4 is only read too

Since [the claim migrates format 4](bug-format-4-accepts-lost-tokens.md), no primary or import of this version sees a format before 5. Version 0.6.0 therefore deleted:

- The merge policies of formats 1 to 4, the filter in the root of a run, and the merges that rewrote large leaves.
- The format parameter of page compression, the checkpoints without position gaps, and the refusal of deadlines.
- The choice of a copy's format, and the restore's fallback for a primary without a tenant rule.

A follower used the old policies to repeat the merges of a primary of 0.5.0 in format 4. It now repeats them with the one policy. Each rebuilt page is compared with its checksum, so it fetches those that differ.
These are the reads of the store by two followers of one such primary, during 30 rounds of scattered writes, in one run each:

| Tables | With the old policies | Without them |
| --- | --- | --- |
| 20 of 5,000 rows | 138 GETs, 0.5 MB | The same |
| 2 of 100,000 rows | 241 GETs, 14.2 MB | 258 GETs, 20.6 MB |

That cost ends with `fstore upgrade`, or the first takeover by this version.

The unit tests had built their trees with the policy of format 1 by default, and now use the real one. `StoredTable::add_old_format_run()` builds the old shapes, which reads, merges and relocations must still handle.
One test went with its subject, the bound on the runs that an update of format 4 absorbs.

Three checks of `fstore upgrade` were removed when format 4 stopped being written, although the command still raises it under a primary of 0.5.0. They are back:

| Check | Now |
| --- | --- |
| The audit of the cache tiers raised the format under faults, and every node followed | `test_format_upgrade_under_faults_keeps_the_guarantees`, with shared disks and nodes of both versions |
| The audit of the upgrade ran the command after the last node | The same; it finds format 5 |
| A late root of format 4 follows the command | The case with `is_upgraded` in `test_outdated_root_destroys_no_table`, under a primary of 0.5.0 |

## What stays

| Code | Reason |
| --- | --- |
| The encoders of old object versions | One function both encodes and decodes each object. A repair keeps the root's format, and `fstore history --keep` writes a root of format 4 under a primary of 0.5.0. |
| `--create-format` | Options of 0.5.0 may name format 5. The simulation creates a root of format 4 with the same field, to race with the migration. |
| The refusal of a primary that sends no `Hello` | Otherwise a promotable follower would take a healthy primary of 0.1.0 for dead, and migrate its database, which cannot be undone. |
| The deletion of the hot set and the cache files of 0.1.0 | They hold keys and rows, which a purge must not leave behind. A database can go from 0.1.0 directly to this version. |
| Import journals of 0.1.0, without a token | An attempt that does not decode counts as none, so a committed import would be repeated. |
| Log checks without in-flight counts | The log of an old database is read before and during its migration. |
| Cached packs without a trailer | Every version since 0.2.0 keeps the disk cache of its predecessor, so a node of 0.5.0 may hold and send them. |
| Reserved fields in replication messages | Fields are positional, and 0.5.0 sends and reads them. |
