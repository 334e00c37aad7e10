# `CLIENT KILL` on a node counted a routed client, and left it running

**Symptom.** The command replied 1, and the stream and its request went on. Found by an independent tester (a model) of the router.

**Cause.** It shut down a descriptor, and a stream has none.

**Fix.** The stream's thread closes it, unless it has passed to another user since the match. Closing alone would make the router repeat the request, so the node first sends the frame `kKill`, on which the router closes its client's connection.
That frame has the number of bytes that the node has executed, which shows whether it was meant for the stream's previous client. A router of 0.5.0 ignores it, and repeats the request.

**Regression.** An independent tester (a model) of this fix found that `CLIENT KILL ID` closed a client of another user: a stream keeps its id when the router reuses it. That part is undone, so an id closes a stream only together with `USER`,
or for a caller who is limited to its own user. The reply still counts the stream, and the id can still name another client of that user. The complete fix is an id per binding that needs no lock of the client registry.

**Tests.** The three `test_client_kill_*` tests, one of them expected to fail, in tests/integration/test_router_links.py.
