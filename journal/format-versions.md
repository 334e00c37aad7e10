# Formats that can evolve

**Problem.** One version number covered pages, objects and messages, and had to match exactly. Any change of one format
would have made every object unreadable for version 0.1.0, and there was no way to keep a cluster on the old format while
its nodes were upgraded one by one.

## Versions

Each object type, and the page, has its own version. An object is written in the oldest version that can express it, so a
database of format 1 gets exactly the bytes that 0.1.0 writes, with no second encoder. The root holds the *stored format*,
which says what writers may produce, and the root's version equals it. Readers never consult it.

That one rule is what stops an old program, because 0.1.0 cannot be changed and already treats an unknown version of the
root as fatal. `tests/integration/test_upgrade.py` shows what it does when the format rises under it:

| Program of 0.1.0 | Behavior |
| --- | --- |
| A node that starts; `status`, `inspect`, `export` | Exits with "format version 2 needs a newer fstore", and writes nothing |
| A running follower | Its stream ends at the new root, it falls back to the store, and exits with that message. It learns checkpoints only from roots, so it never adopts a new page. It can apply an import of format 2 from the log first; reads of those pages fail on their length or checksum |
| A running importer | Fails with that message at its commit, since it reads the root before each request to the primary. Its packs are collected when the lease ends |
| A running exporter | Finishes: its checkpoint is of format 1. It cannot renew its lease, so one that outlasts `--lease` can fail on a collected pack |

## Who raises the format

- *Automatically, once every member supports it.* Rejected. The primary sees only connected followers, and the operator
  loses the way back at the moment when the last node restarts, before anyone has watched the new version run.
- *A log record.* Rejected: a follower of 0.1.0 reports an unknown operation as corruption and retries forever, and a cold
  start would need the log to learn what it may write.
- *A command to the primary.* It keeps one writer of the root, but needs a command, a right and a path from the session to
  the checkpointer, for something that happens once a year.
- *`fstore upgrade` swaps the root itself* (chosen). It checks the members through the primary, and swaps only within the
  term that it checked. The cost is that a failed swap no longer proves that a node was deposed. `replace_root` therefore
  compares roots apart from their format, both to repeat its update on top of a raise and to recognize its own update, whose
  reply was lost, below one.

Writers take the format from a root that they have read, so it is durable before anything relies on it. Followers rebuild
pages with the layout in the checkpoint's page list, not with the root's, which may be newer.

**Not covered.** A node that is stopped or cut off during the upgrade is not seen, unless `--node` names it and it answers.
It stops when it next reads the root.
