# One slow client took any amount of the router's memory

**Symptom.** A pipeline of `GETEX`, or of `GET` inside `MULTI`, took over 1 GiB in a router whose bound was 128 MiB. Found by an independent tester (a model) of the router.

**Cause.** The router admitted every reply to a write, since that is smaller than its request. String commands have made that false.

**Fix.** While a write that can return values is in progress, its stream has the flow control of a read, so the replies wait on the primary as for a direct client. Other writes still never wait for memory.
Treating all writes as reads was rejected, since a small write would then wait behind other clients' large replies.

**Later finds.** Independent testers (models) of this fix found three faults of the replies that now wait on the primary. The first two were regressions.

- Above the router's buffer limit, only the session with the turn got replies. Those of the others held the primary's memory, for which that session's write waited, until writes timed out or streams were evicted.
  Now the reply to a write waits only for its own client. The cost: such replies can take a thread to twice its part of the limit, where it closes the largest connections.
- `PROMOTE` made the waiting replies `INDETERMINATE` 1.5 s after the new term, and a primary that got SIGTERM exited with them. The 1.5 s now count from when the stream's window is open again.
  The replies of a stopping node are admitted while the router is below its buffer limit; beyond it they are still lost, as on a direct connection.
- The router takes one reply whole, and no other until its client has received it. With 16 MiB at 1 MB/s, the primary saw a stall and evicted the stream. The router now reports its client's progress in the frame `kProgress`, which 0.5.0 ignores.
  Opening the window in step with the client was rejected, since the router's buffer would then never shrink.

**Closed receivers.** That cost lost values, and is [fixed](bug-router-closes-receivers-of-values.md).

**Tests.** `test_values_in_the_replies_to_writes_wait_for_a_slow_client` in tests/integration/test_router_limits.py, and tests/faults/test_router_slow_receivers.py.
