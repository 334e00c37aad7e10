# The PHP example waited one read timeout for each command

**Found by** an independent tester (a model) of the clients.

**Symptom.** After a lost connection or a pause of the router, a transaction of 20 writes still blocked after 50 s, with a read timeout of
15 s.

**Cause.** While it reads a pipeline's replies, phpredis 5.3.7 reconnects, and goes on to the next reply after each timeout.

**Fix.** The example uses no pipeline. It sends one command at a time, with `OPT_MAX_RETRIES` at 0 after `MULTI`. That option alone would
cover a lost connection, but not a pause.

**Cost.** One round trip for each command of a transaction.

**Test.** `test_transaction_without_a_reply_takes_at_most_one_read_timeout` in `tests/clients/test_php.py`. Its first version connected to a
node and passed without the fix, because a node had already sent each `QUEUED`. It now uses a router.
