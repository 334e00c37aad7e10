# `LOG.WAIT` on a node kept closed clients, and reported a lower position after a restart

**Symptoms.** Found by independent testers (models) of the log nodes and of earlier leads.

- Clients that closed during `LOG.WAIT` kept their slots of `--max-clients` for the whole `WAIT`, and a pipeline waited once per request.
- A recovering node replied with its checkpoint's position, or with `BEHIND` for a write that it had confirmed before.

**Cause.** The command polled the engine with a fixed deadline, apart from the session, and used a snapshot that reads may not use yet.

**Fix.** It takes its timeout from the `ReadSession` at each step, counts the time behind a refused `LOG.WAIT`, and uses the readable snapshot. Without one it waits, and then gets `LOADING`, as a read does.

**Tests.** tests/integration/test_log_command_waits.py, and `test_recovering_node_reports_no_stored_position` in tests/faults/test_router_log_commands.py.
