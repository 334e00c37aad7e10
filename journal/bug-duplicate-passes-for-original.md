# A duplicated prefix passed for the original

**Found by** the project's own audits, and reproduced by an independent tester (a model).

**How it showed.** An S3 tool duplicated a prefix, and both sides then took writes.

- The duplicate served `AFTER` with a token of the original, without that write.
- If its primary got the original's address, routers and Python clients read from it and wrote to it.
- A follower on a quickly replicated bucket accepted the source's primary, and served rows that its bucket never got.

**Cause.** The duplicate had the same database id and continued at the same positions. Its first takeover looked like a failover.

| Option | Verdict |
| --- | --- |
| A gap in the positions at every takeover | It must exceed all later writes of the original, so 2^53 would last for too few takeovers. |
| Record the whole URL in the root | Nodes reach one store through different hosts and proxies. |
| Record an object's `Last-Modified` | Replication and file backups keep it, and rewriting an object in place would split a healthy cluster. |
| Refuse to start on a duplicate | A replicated bucket exists to be started in an emergency. |
| Give it a new id in the root and the segments | Its history would be unreadable, and its running followers would exit. |
| **Record the bucket and the prefix** | Chosen. |

**Fix.** Every program that finds the root at another location reports another database id. The first primary stores it, and skips about 2^44 positions
with an empty segment, so the original's later tokens get `DIVERGED`. A follower that cannot challenge in both directions rejects the primary that such a root names.

**Cost.** Stored format 4. All nodes must use one name for the bucket. Moving a database needs a restart of its routers.

**Not covered.** A duplicate with the same bucket and prefix in another store, or a store that is rolled back in place, is byte for byte a database whose primary has failed.
After a rollback, new packs also reuse ids, which [a kept disk cache detects](bug-disk-cache-keeps-rolled-back-packs.md).

**A failed attempt: a gap at every cold start.** Since the bytes are the same, whatever protects a rolled-back store must also happen at an ordinary restart. In the attempt, a
candidate that had never seen a primary stored a random gap of about 2^34 positions in the root after its seal, and skipped it with an empty segment. The root kept 64 such gaps.
The duplicate on another store then refused the original's token, and 292 of 296 tests of restarts, copies and faults had their usual result. It was not kept:

- A node cannot tell a lost position from one that was never issued. After an ordinary restart, `AFTER N+1` got `DIVERGED` where it had waited for the next write, which
  failed the audit of the guarantees. Serving such a position instead is the bug itself, so every fix by positions has this effect.
- The log could no longer be read from an older root, which lacks the gap. That broke the recovery from [a late root update](bug-late-root-update-rolls-back.md). A segment that
  describes its own gap would solve this.

A fix therefore needs either that change of `AFTER`, or tokens that name their term, which changes every client.

**Tests.** `tests/integration/test_duplicated_prefix.py`, where the remaining cases are expected to fail, and `test_follower_of_a_replicated_prefix_does_not_follow_the_original`.
