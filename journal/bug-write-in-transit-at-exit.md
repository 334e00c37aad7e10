# Open: a direct write that is in transit when a stopped primary exits is indeterminate

**Found by** an independent tester (a model) of the clients.

**Symptom.** With a drain period of 0 and a link delay of 5 ms, 12 of 60 writes aimed at the end of a switchover by SIGTERM raised `IndeterminateError`. Routed writes did not.

**Cause.** The former primary redirects the clients that write during the switchover, and then closes its connections. A write that crosses the close gets no reply. It has not committed, but its client cannot know that.

**Not fixed.** The race exists at any time of the close, for a client that has been idle until then. A drain period of over 1 s avoids it for the Python client, which asks for the role after that time.

**Test.** `test_write_in_transit_at_the_exit_of_a_stopped_primary_is_refused`, expected to fail.
