# A primary without a successor skipped its drain period

**Found by.** An independent tester (a model) of the clients.

**Symptom.** A rolling restart of two nodes behind HAProxy broke every connection of the read port.

**Cause.** HAProxy sent the reads to the primary while the follower restarted. If that follower had not subscribed yet, or was not promotable, the primary exited
at once on SIGTERM to shorten the outage of writes.

**Fix.** Such a primary serves reads while it has a connection that is younger than the drain period, and at most for that period. Those are the connections that the
promise covers. A follower that subscribes meanwhile takes over.

**Cost and limits.** Without a successor, writes are refused for up to one drain period longer. SIGINT skips it.

**Tests.** `test_primary_without_a_successor_drains_its_recent_connections` in `tests/clients/test_haproxy.py`.
