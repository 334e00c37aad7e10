# A wrong clock made the store refuse every signature

**Found by** an independent tester (a model) of platforms.

**Symptom.** With a wall clock that was 20 minutes ahead, MinIO answered each request with `RequestTimeTooSkewed`. A running primary answered `INDETERMINATE`, and a starting node exited.

**Cause.** Signatures in headers used the wall clock. Only the expiry of a DELETE used an estimate of the store's clock.

**Fix.** The refusal is repeated like a 503. From then on, all threads of the client sign with that reply's `Date`, advanced by the monotonic clock, so a later correction of the wall clock costs nothing.
A proxy may set a wrong `Date`. So it is used only after a refusal, and a refusal whose `Date` agrees with the signature returns to the wall clock.
The page store's error replies lacked `Date`, and now have it.

**Cost.** One refused attempt for each request that is in flight at the jump, and one uncontended lock per request. `IMPORT.BEGIN`, whose PUT is sent once, is `INDETERMINATE` if it is among them.

**Not covered.** OpenSSL checks certificates, and the AWS library the expiry of temporary credentials, against the wall clock. Neither was tested with a wrong one.

**Tests.** `tests/faults/test_clock_skew.py` and `StoreClockEstimatorTest`.
