# A read names its snapshot

**Problem.** A snapshot is state of a connection. ioredis reconnects by itself, even with the documented settings, and the next read then ran outside the
snapshot without an error. A program that read two accounts, with a transfer and a disconnection between the reads, got a wrong sum. Only the position in the reply showed it.

| Option | Result |
| --- | --- |
| Tell users to compare positions | That was the manual of 0.4.0. The default stays wrong. |
| Snapshots that outlive their connection | The new connection may reach another node, and its read still does not say which snapshot it means. |
| A random id in the reply of `SNAPSHOT.BEGIN` | It changes a released reply. The position is there already, and two snapshots at one position have the same content. |
| A name that the client chooses | It would allow `SNAPSHOT.BEGIN` and its reads in one pipeline, but needs a second option and state. Not built: `ROW.MGET` reads at one position in one round trip. |
| An optional `SNAPSHOT position` | Only those who know the problem would pass it. |
| Require it everywhere | It breaks `redis-cli` sessions and the routers of 0.4.0. |
| **Require it after `CLIENT SETINFO`** | Chosen. A program fails at its first snapshot read, with a message that says what to add, and not at its first disconnection. |

`check_snapshot_name()` is the rule of both nodes and routers. A router removes the option before it forwards the read, so it works with nodes of 0.4.0.

**The Python client.** It never reconnects, but redis-py 5 and later send `CLIENT SETINFO` for it, so the rule would have broken the released client. The library's name cannot
exempt it, because plain redis-py does reconnect. That client starts each connection with `INFO server snapshot`, so this command exempts a connection of redis-py. The present client
names its snapshots, and repeats the first read without the option if a server of 0.4.0 rejects it. Both special cases can go when 0.4.0 is no longer supported beside the current version.

**Limit.** A library that sends no `CLIENT SETINFO`, such as phpredis 5, is protected only if the program passes the option.

Tests: `test_named_snapshots.py`, and `test_reconnection_does_not_end_a_snapshot_silently` with the real ioredis. Both fail on 0.4.0.
