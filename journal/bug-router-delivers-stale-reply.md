# The router delivered a reply older than its MAXSTALE

**Found by.** An independent tester (a model) of the router.

**Symptom.** While other clients left large replies unread, a pipelined read with `MAXSTALE 500` got a value that was 5 s old.

**Cause.** The router counted a reply's age from its reception. It knew of a wait in the socket only behind another connection,
not for memory. The same mistake hid a wait behind the client's unsent output, in a paused router, in a partition and in a
snapshot.

**Fix.** The router no longer estimates the wait. It proves the bound from the node's `TOPOLOGY` reports, and keeps a reply until
the earlier output is in the socket. This replaces the margin by which it lowered `MAXSTALE`. Marking each kind of wait was
rejected, since a partition is invisible.

**Cost.** A reply within 50 ms of its request is accepted without that proof, because reports are 100 ms apart and cannot prove a
small bound; it can be that much late, as on a direct connection. A slower read with a bound below about 300 ms is repeated or
refused more often.

**Overload.** The first version used only a node's newest report, and repeated the whole pipeline of every aged reply. At 110,000 reads/s on four
busy CPUs that doubled the requests, and 285,000 reads succeeded instead of 697,000. Now the recent reports of all nodes count, and a reply that is too
old on arrival gets `STALE` unless the budget covers the repetition. With 60,000 reads/s and a slow follower, 2% of the reads of one run got `STALE`;
with 24,000, none did. These are single runs on a loaded machine.

**Pipelines.** A reviewer (a model) found that 1,000 reads of 1 ms with `MAXSTALE 100` took 120,000 attempts, since the 50 ms counted from the request.
They now also count from the previous reply, unless the router has a backlog in that socket or the connection has been silent for 50 ms since the request.
At first only the 10 ms after a silence were excluded. The same reviewer found that on a slow link, most replies that a partition had delayed by 2 s arrive later than that.
So after one slow read, the rest of a pipeline with a small bound is repeated or refused more often.

**Slow links.** Another reviewer (a model) got `MAXSTALE 500` replies that were 3.9 s stale, after they had queued on a link of 1 MB/s without any silence. A steady flow
now exempts only bounds below 350 ms, which reports cannot always prove. Those need a proof of 350 ms, and no node may have reported a higher position for longer than the bound or 50 ms.
The router asks for reports every 10 ms meanwhile, so such a reply can be late by that interval and a report's transit time, and is never over 350 ms stale.
The cost is those reports, and `STALE` for the rest of a pipeline that is too long for its link.

**Test.** `test_router_slow_link.py`, `RouterTimingTest.SteadyReplies*`,
`RouterTimingTest.RepeatsAReplyThatAged*`, `RefusesAReadWhoseRepliesAreAlwaysTooOld`, `RepliesThatArriveSteadilyAfterAPartitionNeedAProof` and
`RefusesAnAgedReplyInASnapshot`. Two older tests expected the repetition of a reply that was still current; their nodes now
advance.
