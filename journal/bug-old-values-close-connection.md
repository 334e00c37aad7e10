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

**Cost.** Pipelined writes that wait for a slow receiver for longer than `--write-timeout` are refused, and not applied. Such a receiver also delays the large old values of its own tenant.

**Tests.** The two tests of receivers in `tests/integration/test_old_values.py`.
