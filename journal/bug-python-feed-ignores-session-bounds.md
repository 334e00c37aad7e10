# The Python client's feed ignored the session's position and staleness bound

**Found by** independent testers (models) of a shop application and of earlier leads.

**Symptom.** On a follower that was cut off, `read_changes()` reported "caught up" without a write of 5 s ago, although the session had `max_staleness=1` or had made that write.

**Cause.** `LOG.READ` has only a cursor, and the client sent nothing else.

**Fix.** The client first sends an empty read with the session's options, on the same connection. `LOG.READ` continues from at least that state. The read is omitted if the session has no
staleness bound and its position is 0 or the cursor, which is the steady state of a consumer. Giving `LOG.READ` the read options would save that round trip, but is a larger interface.

**Test.** `test_python_feed_of_an_isolated_follower_does_not_report_caught_up` in `tests/faults/test_session_tokens.py`.
