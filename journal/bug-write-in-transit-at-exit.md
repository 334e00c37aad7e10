# A direct write that was in transit when a stopped primary exited was indeterminate

**Found by** an independent tester (a model) of the clients.

**Symptom.** With a drain period of 0 and a link delay of 5 ms, 12 of 60 writes aimed at the end of a switchover by SIGTERM raised `IndeterminateError`. Routed writes did not.

**Cause.** The former primary redirects the clients that write during the switchover, and then closes its connections. A write that crosses the close gets no reply. It has not committed, but its client cannot know that.

**Fix.** The race exists at any time of the close, so the server tells the client its outcome. After its last reply, a stopping node or router sends the Python client one more error line.
The client reads that as the reply to whatever crossed the close, and sends the write elsewhere. A write whose sending fails was not executed either.

**Why stock libraries cannot get it.** RESP2 has no message without a request. A library that is idle would take the line for the reply to a later command, where it now notices the close and reconnects. Without the line, an orderly close looks
like that of a crash after the commit. A router hides the exit of a node from them.

**Tests.** `test_write_in_transit_at_the_exit_of_a_stopped_*_is_refused`.
