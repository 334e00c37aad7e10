# Integer cursors for SCAN

## Problem

Redis's `SCAN` takes an integer cursor, and clients parse it: `redis-cli` and go-redis into 64 bits, older node-redis into a double. Kvrocks returned
strings and broke them. Libraries send each call on any pooled connection, and a router sends it to any node. A B+tree resumes at a key of up to 4 KiB,
and keys such as `PHPREDIS_SESSION:...` share far more than 53 bits.

## Options

| Option | Why not |
| --- | --- |
| The key as a long decimal number | It works only in Python. |
| The rank of the next key | Deleting returned keys, the usual reason for a scan, skips others. The trees also have no counts, so each call would be linear. |
| A range of key hashes, as in Redis | Each call reads the whole table. Ordering the table by hash would lose prefix scans, and `ROW.GET` on the same keys. |
| A number that one node maps to a key, as in today's Kvrocks | It fails on another node and after a restart. |
| That map in a table or in the store | A read would need a write, a right for it, and garbage collection. |
| A hash of the next key, with the map only as a cache | Chosen. |

## How it works

A node that lacks the cursor searches the keys for that hash. If the key is gone, the scan starts from the beginning. Redis allows duplicates, so the guarantee holds.
The cursor names the next key instead of the last returned one, because clients delete what they have just received.

A key is skipped only if the cursor's own key is not found first and a later key has the same 53-bit hash: about 1e-9 per such search in ten million keys.

The first version searched from the start of the table, which makes an iteration that alternates between nodes quadratic. The search now starts at the last cursor that
the node has returned for that table, which is a few steps behind, and starts over only if that fails. Several iterations over one table that all alternate between nodes can still be quadratic. The router avoids
that by not spreading scans as it does hot reads. None of these costs was timed.

An iteration could fail to end if its next key is deleted before every call, and every call goes to a node that lacks the cursor.

## Patterns

The literal prefix of `MATCH` bounds the scanned range. The matcher backtracks only to the last `*`, so it takes at most the key's length times the length of the pattern from
its first `*` on. That part is limited to 256 bytes, since a slice of a scan cannot be interrupted.
