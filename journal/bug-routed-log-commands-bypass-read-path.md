# Routed `LOG.READ` and `LOG.WAIT` lacked the rules of reads

**Symptoms.** Found by independent testers (models) of the router, the change feed and earlier leads.

- `LOG.READ` reported "caught up" without the connection's own write, and a read went below the reply to `LOG.WAIT`.
- A lost cursor got `BEHIND` without end, instead of `DIVERGED`.
- `BEHIND` came after twice the `WAIT`, and a closed client kept its slot for all of it.
- Consumers stayed on a follower that had lost the store.

**Cause.** The router forwarded both commands as opaque bytes, through code that handled reads. That code saw the default options: no token, and a `WAIT` of 1 s. A separate delivery recorded only some positions.

**Fix.** Both are reads now, whose token is the cursor. They share the waits, repetitions and delivery of `ReadForwarder`. They differ in three ways:

- A reply that advances the cursor is valid at any position. One that does not, and is below the position of the connection or the tenant, counts as `BEHIND`, and is repeated on a node that has the position.
  An `AFTER` option for `LOG.READ` was rejected, since nodes of 0.5.0 would refuse it.
- `UNAVAILABLE` for `LOG.READ` is repeated like an unreadable page. If another node then serves it, the prefix avoids the first for a minute. Avoiding a node after any refusal would move consumers away from a search that is merely long.
- They stay out of the read latencies and counters, which a long poll would distort.

**Cost.** A `LOG.READ ... WAIT 0` directly after a write can go to the primary. While no node can read the history, its refusal can take `--page-fetch-timeout` on each of three nodes.

**Tests.** tests/integration/test_log_command_waits.py, tests/faults/test_router_log_commands.py and tests/faults/test_router_lost_positions.py.
