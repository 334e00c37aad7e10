# `CLIENT KILL` on a node counted a routed client, and left it running

**Symptom.** The command replied 1, and the stream and its request went on. Found by an independent tester (a model) of the router.

**Cause.** It shut down a descriptor, and a stream has none.

**Fix.** `CLIENT LIST` shows a stream with [the id of its present client](bug-routed-client-inherits-overlay-share.md), which a change of the client stores without a lock. `CLIENT KILL` sends that id and the user
in the frame `kKill`, on which the router closes that connection, even if it has left the stream. The node closes the stream unless it has passed to another client.
A router of 0.5.0 names no client and ignores the frame, so `ID` neither closes nor counts its streams.

**Regression.** A first fix used the stream's own id. An independent tester (a model) found that it closed a client of another user, since the router reuses streams.

**Tests.** The three `test_client_kill_*` tests in tests/integration/test_router_links.py.
