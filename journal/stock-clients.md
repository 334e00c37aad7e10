# Stock clients and load balancers

Stock clients could not find the primary, phpredis hung on a conflict, and nothing showed which libraries commit a write twice.

## `role` in `INFO`

Redis tools expect `role:master`, and released programs read `role:primary`.

| Option | Result |
| --- | --- |
| Both fields in every reply | Rejected. redis-py, ioredis and the tools of 0.2.0 parse a reply into one map, so one of the two would win. |
| Choose by `CLIENT SETINFO LIB-NAME` | Rejected. It would break the programs that read `role:primary` with that library. |
| **`role:master` only without the section `Server`** | HAProxy's usual check sends `INFO replication`, which had no `role` before. |

The cost: in Sentinel mode, ioredis compares the role of a plain `INFO` with `master`, so it needs `enableReadyCheck: false`.

## Sentinel

| Question | Decision |
| --- | --- |
| Which process answers? | Every node, on its usual port. It already verifies the primary, and has the users and certificates. A separate port or process would add only configuration. |
| What does a router answer? | `ERR`. Naming the primary would send clients around the router, and it has no advertised address with which to name itself. |
| Are queries enough? | No. By their source, go-redis 5 drops a sentinel whose subscription fails, and node-redis fails to connect. |
| Which events? | `+switch-master`, and `+slave` for the old primary. node-redis 6.4 subscribes to the pattern `switch-master`, without the plus sign, so only the second reaches it. |
| Which other sentinels? | None. Clients keep discovered addresses, every database has the name `fstore`, and addresses are reused. |
| Which replicas does a follower list? | Itself, since it has verified no other. With an empty list, go-redis would send all reads to the primary. With an error, node-redis would subscribe only at the primary, and miss its pause. |

The monitor thread, which samples the node every 100 ms, wakes the subscribers. Polling from reader threads would take the locks of
background threads. A read pays one test of a null pointer.

## Repeated writes

The test pauses the store, waits until the primary has the `ROW.INCRBY`, closes the connection with `CLIENT KILL`, and resumes the
store. The call must fail, and the counter must have grown by one. Without the documented settings:

| Library | Through the router | Through Sentinel |
| --- | --- | --- |
| redis-py 7.4.0 | **Repeats** | Fails the call |
| ioredis 6.2 | **Repeats** | **Repeats** |
| node-redis 6.4 | Fails the call | **Repeats** |
| go-redis 5.2.9 with `MaxRetries: 3`, the default of version 9 | **Repeats** | **Repeats** |

Debian 12 has neither go-redis 9 nor Lettuce, so their settings come from their source and documentation. Lettuce 6.6 has
`replayFilter`, which would keep automatic reconnection. It is not recommended, because nothing here shows what a reconnection between
`MULTI` and `EXEC` then does.

With the primary paused instead of killed, in one run each, all ten combinations recovered. The whole test took 4.2 to 4.8 s through the router and with
node-redis, which acts on the event, and 15.6 to 18.2 s with the other libraries through Sentinel, which wait for their 15 s timeout.

## phpredis 5.3.7

`exec()` takes any reply to `EXEC` for an array header, and then waits for one reply per command. Redis 7.0 hangs it too, when
`min-replicas-to-write` rises between `QUEUED` and `EXEC`; a test compares the two servers. Only another reply could avoid that, and nil would hide the
position and the cause.

| Workaround | Result |
| --- | --- |
| `rawCommand('MULTI')` and so on, one by one | Rejected. phpredis does not know of the transaction, so after a silent reconnection it would send the remaining writes outside it. |
| **The same inside `pipeline()`** | One send and one round trip, and the error is thrown at once. |

The first version of the example gave a wrong answer: after a read timeout phpredis keeps the socket, and the next read returned the
earlier read's row. It now closes the connection after every error that has no position.

A connection and one read from PHP, through a router on profile `s3`. Medians of 50, in three alternating runs on a busy machine:

| Read | Milliseconds |
| --- | --- |
| Without options | 27.7, 28.2, 33.4 |
| With `AFTER` | 0.36, 0.38, 0.30 |

## HAProxy

Four clients with a connection for every three reads, and no retry, made 29,400 reads through a rolling restart of three nodes, and none
failed. With `--drain-period 0` the test fails. The example checks `/readyz`, because `PING` and `role:master` do not show that a node
drains. In TCP mode HAProxy cannot move a connection between requests, so one that outlasts the drain period is closed by the node.

## Stores

The short form of the fault scenarios, on a 32-core machine at a load average of about 50. The 59 skipped ones need the page store.

| Store | Passed | Time |
| --- | --- | --- |
| MinIO, four workers | 67 of 67 | 226 s |
| SeaweedFS 4.18, three workers | 67 of 67 | 1,155 s, so it is not a default stage |
