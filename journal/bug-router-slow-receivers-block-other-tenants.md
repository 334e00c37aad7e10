# Slow receivers in a router blocked other tenants

**Found by** an independent tester (a model) of the router.

**Symptom.** Eight clients each received a scan of 45 MiB at 400 KiB/s. Another tenant's read and write of 1 MB got no reply within 15 s.

**Cause.** Above a thread's limit, only one connection could grow beyond 64 KiB, and it kept that turn until its client had received the whole reply.

| Option | Verdict |
| --- | --- |
| Pass the turn on once the reply is complete | Each slow client would then hold a whole reply, without a bound. Not built. |
| Forward the replies to reads in parts, like those to writes | A node's failure inside such a reply closes the connection, where the router now repeats the read. Not built. |
| **A reserve above the limit, shared by tenant as on a node** | Chosen |

**Fix.** `BufferLimiter` charges each large connection to the tenant of its latest request, and to its user, since the router cannot check that the user may name that table. A tenant alone still stops at the limit.
Others use a reserve of half the limit, and so do medium connections. Each is charged one window in advance, or hundreds of tenants would overshoot into evictions. The turn passes to the next tenant.

**Cost.** None below 64 KiB for a connection. The bound of twice the limit is unchanged.

**The size of a reply.** RESP does not announce it, so each further slow receiver first took a medium amount, and six of them on one thread delayed the medium requests of their own tenant. A node now sends
the size of a reply of 1 MiB or more in the frame `kReplySize`. Discarding such beginnings, as a node does, would have repeated the reads.

**Limit.** Each slow receiver still holds its first windows, so by calculation about a hundred on one thread fill the reserve.

**Tests.** `SlowReceiversDoNotDelay*`, `TenantsTakeTurnsAtExceedingTheReserve` and `ReserveOfManyTenantsCausesNoEviction` in tests/router/session/memory_test.cc.

**Open.** Each further tenant takes a part of the remaining reserve. An independent tester (a model) stalled clients of 24 tenants at once, which delayed another's request of 1 MiB by up to 20 s, as before the fix.
