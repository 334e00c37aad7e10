# A primary at `--max-clients` refused its followers

**Found by** an independent tester (a model) of limits.

**Symptom.** With log nodes, a restarted follower answered `LOADING` until a client of the primary left.

**Cause.** The listener rejected a connection before it could tell a client from a node, although streams do not count toward the limit.

**Fix.** It accepts 64 further connections, and rejects each unless its first input has `REPLICATE`. Peeking in the listener would not work with TLS.

**Cost.** A rejected client gets its error after its first command, or after 0.25 s, and takes a TLS handshake first.

**Test.** `test_follower_subscribes_to_a_primary_at_max_clients` in `tests/faults/test_stream_gaps.py`.

**Review.** An independent tester (a model) sent a write with the value `REPLICATE` above the limit. It was executed, and could then get the rejection, because the first input was only searched for that word.
That input is now parsed, must have only `AUTH` and `REPLICATE`, and no other may follow. The test is `test_write_that_is_rejected_at_max_clients_changes_nothing`.

**Routers and tools.** They were still rejected, so a full node got no routed request and could not be inspected. The session now decides, after its login, instead of a parser in the connection: a user with a right
besides those to tables is admitted by a first command that no client library sends. `INFO` is answered before that, but admits nobody, since ioredis starts with it. Up to 1,024 admitted connections count neither toward
the limit nor toward the 64, which two routers would otherwise fill. Routers and tools of 0.5.0 send the same commands. The tests are `test_node_at_max_clients_admits_routers_and_tools` and
`test_only_users_with_an_operator_right_exceed_max_clients`.
