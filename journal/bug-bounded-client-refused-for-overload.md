# A client with a bounded window was refused for overload

**Found by** an independent tester (a model) of the server.

**Symptom.** Connections that filled a window of 128 reads at one read per 5 ms had a tenth of their reads refused.

**Cause.** The growth of the backlog marked a connection as open-loop, and nothing ended that while the backlog was constant.

**Fix.** Below 64 KiB, a connection is open-loop only while its backlog keeps growing.

**Limits.** A window that is still filling when the thread becomes overloaded, or that grows gradually to 64 KiB, sends the same bytes as an open-loop
client. Conversely, bursts of over 64 KiB fill the socket's buffers just as one long pipeline does, which must never be refused. So they are slowed
down instead: `test_open_loop_client_with_large_bursts_is_refused` is an expected failure. Telling these apart needs a deadline from the client.

**Test.** `WindowThatFillsGraduallyIsClosedLoopOnceItIsFull`.

## Open: large bursts

**Attempt.** With a backlog limit of 1 MiB instead of 64 KiB, the detector sees bursts of 80 KiB as steps. The expected failure passed, and 10 s of bursts at five times the capacity were
answered in 10 s, with 92% refused. But the same build refused one pipeline that arrives in pieces of 80 KiB every 20 ms, as it does on a link with that window and round trip:
`test_pipeline_in_one_piece_is_not_refused_on_a_slow_link` failed. The change was removed.

**Why no limit works.** For any limit, the bursts of an open-loop client and some single pipeline reach the node as the same bytes at the same times, and differ only in whether they end.
The pipeline must never be refused. A higher limit only raises the link speed below which it is. The bursty client loses nothing, and TCP slows it down.

**Open.** An independent tester (a model) showed that a window of 128 reads is still refused if it fills over 5 s, or reaches 64 KiB first. Until it is full, the node sees the same as for a client without a limit.
`test_bounded_window_that_fills_slowly_is_not_refused` is expected to fail.
