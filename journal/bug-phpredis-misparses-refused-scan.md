# After a refused `SCAN`, phpredis returned each reply for the next command

**Symptom.** `get('bob')` returned Alice's value. Found by an independent tester (a model) of the client libraries.

**Cause.** phpredis 5.3.7 reads only the first byte of an error reply to `SCAN`. A healthy Redis never refuses one, but fstore does, for example with `STALE`.

**Fix.** A node or router closes a connection that has sent no `CLIENT SETINFO` after it has refused its `SCAN`. phpredis throws once for the unread text, and then reconnects. Closing without the reply was rejected, since other libraries would lose its cause.

**Cost.** redis-py 4 and other libraries without `CLIENT SETINFO` reconnect too, and the later requests of their pipeline can stay unanswered.

**Limit.** `scan()` still returns `false`, as at the end of an iteration. Only its cursor tells the two apart.

**Tests.** tests/faults/test_reconnection_after_refusal.py.
