# Idle HTTP connections blocked the probes

**Found by** an independent tester (a model) of the server.

**Symptom.** With 256 silent connections to the metrics port, `/healthz` got no answer.

**Cause.** At its limit, the server stopped accepting, and an idle connection lasted 120 s.

**Fix.** Beyond the limit, each new connection ends the oldest, once that is 100 ms old. Its state is ignored, so clients that send or read slowly are
covered too.

**Cost.** A scraper's persistent connection may be closed then.

**Test.** `test_idle_http_connections_do_not_block_probes`.
