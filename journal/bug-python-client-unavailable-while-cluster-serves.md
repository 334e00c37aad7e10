# The Python client raised `UnavailableError` while the cluster served

**Found by** an independent tester (a model) of the clients.

| Symptom | Cause | Fix | Cost |
| --- | --- | --- | --- |
| On a store that takes 300 ms, every first read without a token failed. | Each attempt needs a new proof of freshness, and waited 250 ms for it. | An attempt waits for half the time that the request has taken, up to `wait` plus half of `read_timeout`. | A later round over lagging nodes takes longer. |
| With a paused primary, unsent writes failed after 15 s, although the failover took 2 s. | The handshake of a new write connection had `write_timeout`, which exceeds `retry_timeout`. | The node must first answer on a new read connection. Idle ones, which were tried first, may have been dropped silently. | One more handshake for each new write connection. A pause that begins between the two still takes `write_timeout`. |

**Tests.** `test_first_read_succeeds_on_a_slow_store` and `test_unsent_writes_leave_a_paused_primary`.
