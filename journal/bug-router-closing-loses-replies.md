# A closing or stopping router lost replies

**Found by.** An independent tester (a model) of the router.

**Symptom.** A client that was still sending after a protocol error deadlocked. On SIGTERM, a slow reader lost the replies to
committed writes, and a long pipeline was cut off after 12 s.

**Cause.** A closing session received nothing. It closed 1 s after its last reply had reached the kernel, so the next request
caused a reset. The process exited at a deadline.

**Fix.** A closing session discards its input, and lingers for up to 30 s while the client sends or replies are unacknowledged. A
stopping router refuses the remaining requests after 7 s.

**Cost.** Stopping can take 19 s instead of 12 s. A client that has not read its replies by then can still lose them.

**Test.** `ClosingSessionDiscardsInputUntilTheClientReads`, `LingersWhileTheClientSends`,
`test_stopping_router_answers_every_received_request`.
