# A Python snapshot ignored its session's `max_staleness`

**Found by** an independent tester (a model) of the clients.

**Symptom.** With `max_staleness=1`, a snapshot returned a value 5 s after it had been overwritten.

**Cause.** Only `SNAPSHOT.BEGIN` carried the session's options.

**Fix.** Each read carries them. A pinned position cannot become fresh again, so `STALE` raises `SnapshotLostError`.

**Cost.** A snapshot that is to outlast the bound needs a session without one.

**Test.** `test_snapshot_is_lost_once_it_exceeds_max_staleness` in `tests/integration/test_python_client_sessions.py`.
