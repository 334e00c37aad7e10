# With `wait=0`, a new Python session could never read

**Found by** an independent tester (a model) of the clients.

**Symptom.** Each read raised `UnavailableError` with `STALE`.

**Cause.** A session's first read and `LATEST` need a proof of freshness, which takes a request to the store, and `WAIT 0` allowed none.

**Fix.** Those reads wait for at least the default of 250 ms. `wait` still limits how long other reads let a node catch up.

**Test.** `test_reads_that_need_a_proof_of_freshness_succeed_without_wait` in `tests/integration/test_python_client_sessions.py`.
