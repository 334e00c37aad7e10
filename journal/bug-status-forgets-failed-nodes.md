# `fstore status` said `healthy` after a failover with two of three nodes dead

**Found by** an independent tester (a model) of the tools.

**Cause.** Only the memory of a primary held the list of its followers, and no list had the primary itself.

**Fix.** Each primary merges the nodes that announce themselves into the object `nodes`, by compare-and-swap (`NodeRecorder`). The tools
also probe its recent entries. Nodes never use its addresses, so a duplicated prefix still cannot reach the original's members.

**Cost.** A GET and a PUT when a node joins or has been absent for 5 minutes. That time restarts at a takeover, so that no wall clock is
involved. A primary that was stopped on purpose now also makes the status `degraded`. A primary of 0.3.0 records no nodes.

**Tests.** `test_status_shows_the_nodes_that_failed_before_a_failover` in `tests/faults/test_tool_reports.py`; `node_recorder_test.cc`.
