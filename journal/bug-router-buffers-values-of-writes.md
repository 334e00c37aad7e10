# One slow client took any amount of the router's memory

**Symptom.** A pipeline of `GETEX`, or of `GET` inside `MULTI`, took over 1 GiB in a router whose bound was 128 MiB. Found by an independent tester (a model) of the router.

**Cause.** The router admitted every reply to a write, since that is smaller than its request. String commands have made that false.

**Fix.** While a write that can return values is in progress, its stream has the flow control of a read, so the replies wait on the primary as for a direct client. Other writes still never wait for memory.
Treating all writes as reads was rejected, since a small write would then wait behind other clients' large replies.

**Test.** `test_values_in_the_replies_to_writes_wait_for_a_slow_client` in tests/integration/test_router_limits.py.
