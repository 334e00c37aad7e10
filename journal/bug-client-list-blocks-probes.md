# CLIENT LIST requests blocked probes and routed writes

**Found by** an independent tester (a model) of the server.

**Symptom.** With 12,000 connections open, a read-only user's `CLIENT LIST` requests hung `/healthz` and the routers' `TOPOLOGY`, also after it had
disconnected.

**Cause.** All of these shared the monitor thread's unbounded FIFO queue, and a disconnection cancelled nothing.

**Fix.** `INFO`, `SLOWLOG`, `CLIENT LIST` and `CLIENT KILL` go through a `ReportQueue`, which posts one at a time. Pairs of user and command take
turns, and a closed connection's report is dropped. Probes and `TOPOLOGY` bypass it, and so wait for one report at most.

**Test.** `test_topology_does_not_wait_for_queued_client_lists`.
