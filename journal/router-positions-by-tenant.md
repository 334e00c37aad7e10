# Monotonic reads for a connection pool

**Problem.** Positions were monotonic only on one connection. An application with a pool writes on one connection and reads on another. With replication 20 ms late, 99 of 100 such reads
through one router missed the write.

| Option | Result |
| --- | --- |
| The application passes `AFTER` | That was the manual of 0.4.0. The default stays wrong. |
| `LATEST` on every read | One GET of the store for each read |
| One position for the whole router | Every read waits for every tenant's newest write. Not measured. |
| A map by tenant name | It needs a lock and eviction, and clients choose the names. |
| **A fixed array by the tenant's hash** | Chosen: 65,536 atomic positions, 512 KiB. A collision only makes a read wait. By calculation, 3% of 2,000 tenants share an entry. |

A read takes its position before its first attempt, so a repetition does not chase newer writes. A reply is recorded before it is passed to the client. Requests with unknown tenants or more
than 16 use two further positions: the highest of all, and one that applies to all tenants.

A thread may not know yet which node has a position that another thread has delivered. After `BEHIND` it therefore tries the primary, and then the other nodes, without a report of that position.

## A change of the database

After a rollback of the store, the remembered positions would make reads fail without end. But the router cannot tell a rollback from a restart of all nodes, after which they must still hold.
So clearing the array on each new chain of trust was rejected. Instead, the first report that has all writes of the new history gives its position to all tenants. Higher positions are removed only if it is below the
highest one delivered before.

The first version failed its test: a read that was waiting for the restarted node had already taken the old position, and got `BEHIND`. The array now has a generation, and such a read is repeated.
Between a restarted follower's first report and the first report that qualifies, reads still carry the old position. A node answers `DIVERGED` to that at once, which tells
a client to drop a token that it never sent. The router now holds such a read until the positions are replaced. As for any other missing position, it gets `BEHIND` if its `WAIT` ends first.

## Token checks

The Python client and `Session.php` checked a token with `TABLE.LIST LIMIT 1` before a write. That reply raised the position of all tenants, so frequent checks approached the rejected single position.
They now send `LIMIT 0`, which belongs to no tenant and which 0.4.0 accepts too. The effect on latency was not measured.

## Cost

`fstore bench --routers ... --route-writes --merchant-tenants --merchants 200 --data-size 4MiB --read-rate 2000 --sessions 16 --write-rate 1000 --maxstale-percent 0`, with two followers, one router thread and the
profile `page-server`. The routers alternated in front of the same nodes. Each count covers 4 s and about 15,900 reads. The processes shared three CPUs of a busy machine, so there is no latency figure.

| Router | Reads that waited on a follower | Hedged reads |
| --- | --- | --- |
| 0.4.0 | 0, 0, 0 | 131, 44, 88 |
| With positions by tenant | 124, 98, 68 (0.4% to 0.8%) | 127, 142, 151 |

The first column is the followers' count of reads on the slow path. Expect it to grow with the replication delay and with a tenant's write rate; neither was varied.

The machine has no instruction counter, and the router did not start under callgrind, so the instructions of a whole routed read were not counted.
In a separate program, callgrind counts 177 instructions for what a `ROW.GET` adds: hashing the tenant, reading its position and recording that of the reply, which rose in one call of four.
