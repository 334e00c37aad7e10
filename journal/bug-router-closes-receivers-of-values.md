# A router closed steady receivers of a committed `GETDEL`

**Found by** an independent tester (a model) of [an earlier fix](bug-router-buffers-values-of-writes.md).

**Symptom.** Sixteen clients each sent one `GETDEL` of 12 MiB to a router thread with 16 MiB, and received at 2 MB/s. All values were deleted, but the router closed most of the connections.

**Cause.** The router took each reply to a write whole, whatever its buffers held, and closed the largest connections above twice its limit.

| Option | Verdict |
| --- | --- |
| Start such writes only with the turn | The size of a reply is unknown, and all sixteen start below the limit. Rejected. |
| Admit their replies only with the turn | It was the deadlock of the earlier fix. A second turn for replies that have begun avoids that, but the others then stall on the primary for 6 s per client, and are evicted there. Rejected. |
| Never close these connections | Each holds a whole reply, up to the primary's limit again and again. Rejected. |
| **Forward the reply in parts, as it arrives** | Chosen. Each client then holds one window, and all proceed at once, as on direct connections. |

**Fix.** Above the limit, `WriteForwarder::forward_incomplete_reply()` passes on what has arrived, and the stream keeps only the header with the position. The next window opens once the client has received everything.
The eviction above twice the limit spares a connection with a write's values, unless it is stalled.

Below the limit, replies are still taken whole, so that a failure of the primary gives `INDETERMINATE`. After a part has been sent, it can only close the connection.

**Cost.** The router's memory bound grows by one window for each such receiver, for at most 5 s without progress.

**Tests.** `RouterMemoryTest.ManyValuesOfWritesReachTheirSlowReceivers` and `FailureInsideAForwardedReplyEndsTheOutput`, and `test_every_deleted_value_reaches_its_steady_receiver` in tests/faults/test_router_slow_receivers.py.
