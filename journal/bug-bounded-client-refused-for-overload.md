# A client with a bounded window was refused for overload

**Found by** an independent tester (a model) of the server.

**Symptom.** Connections that filled a window of 128 reads at one read per 5 ms had a tenth of their reads refused.

**Cause.** The growth of the backlog marked a connection as open-loop, and nothing ended that while the backlog was constant.

**Fix.** Below 64 KiB, a connection is open-loop only while its backlog keeps growing.

**Limits.** A window that is still filling when the thread becomes overloaded, or that grows gradually to 64 KiB, sends the same bytes as an open-loop
client. Conversely, bursts of over 64 KiB fill the socket's buffers just as one long pipeline does, which must never be refused. So they are slowed
down instead: `test_open_loop_client_with_large_bursts_is_refused` is an expected failure. Telling these apart needs a deadline from the client.

**Test.** `WindowThatFillsGraduallyIsClosedLoopOnceItIsFull`.
