# A primary without a successor exited before HAProxy had removed it

**Found by** an independent tester (a model) of the clients.

**Symptom.** A rolling restart failed reads if the primary was stopped just after its follower's `/readyz` had succeeded.

**Cause.** The [primary's drain](bug-primary-skips-drain-period.md) ended at the first moment without an open connection. HAProxy had not noticed either change yet, and still sent it short connections.

**Fix.** It serves for at least 2 s of `--drain-period`, which is the time that the manual allows HAProxy.

**Cost.** With a drain period, the restart of such a primary refuses writes for up to 2 s longer.

**Test.** `test_primary_without_a_successor_accepts_connections_until_haproxy_has_noticed` in `tests/clients/test_haproxy.py`.
