# The primary committed `GETDEL` and then closed the connection

**Found by** an independent tester (a model) of the string commands.

**Symptom.** One `GETDEL` of 16 MiB, or 250 pipelined ones of 100 KiB, deleted the values, and the client never got them. `GETEX`, `SET ... GET` and reads in `MULTI` lost their connections too.

**Cause.** The sequencer reserved the old values, but released that memory at the commit. The replies were then forced into the thread's pool for small buffers, which is relieved by closing its largest holder.
Nothing stopped a pipeline from committing further values while the first ones were unsent.

| Option | Verdict |
| --- | --- |
| Wait for memory in the queue for requests before the reply is encoded | The client that exceeds that queue may itself wait for the memory of conditions, which is a deadlock. Not built. |
| Limit the bytes of a session's pending writes | The session does not know the sizes before the validation. |
| **The reservation follows the reply until it is sent** | Chosen |

**Fix.** `WriteResult` carries the reservation, and `ReplyQueue` keeps it if the queue is full. A client that exceeds the memory for conditions starts no further write that reads a row, so a pipeline commits
at the pace of its receiver. A receiver that has stalled for 5 s is closed only while other writes wait for that memory.

**Cost.** Pipelined writes that wait for a slow receiver for longer than `--write-timeout` are refused, and not applied.

**Regression.** A second independent tester found that one client that received a `GETEX` of 16 MiB at 600 KB/s made others' writes time out: a `ROW.EXPIRE` of 300 KiB in its tenant, and one of 6 MiB in another.
The unsent reply kept the only right to exceed the memory for conditions, and counted against its tenant. It now moves to the output share (32 MiB by default) if it fits. What does not fit stays and paces
the pipeline, but an excess is charged to a separate flow, so the tenant's other clients keep their share. Moving replies to the queue for requests was not built: nothing would pace a pipeline there.

**Limits.** While a slow receiver has more old values than the output share holds, writes that copy over about 5 MiB wait for it. A second such receiver lowers that size.

**Open in the router.** A third independent tester sent 16 concurrent `GETDEL` of 12 MiB through a router with a buffer limit of 16 MiB. The router takes the replies to writes without a limit, and closes its largest clients above twice that limit.
[A correction](bug-router-buffers-values-of-writes.md) brought this fault of 0.5.0 back, and stays, since the router deadlocked without it. A fix needs flow control for those replies on the links, and was not tried. The test is `tests/known_issues/test_router_closes_steady_receivers_of_getdel.py`.

**Tests.** The three tests of receivers in `tests/integration/test_old_values.py`.
