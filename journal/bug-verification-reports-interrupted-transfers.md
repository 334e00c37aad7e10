# `fstore inspect --verify` reported interrupted transfers as damage

**Found by** an independent tester (a model) who reviewed the changes since 0.3.0.

**Symptom.** Behind a proxy that ended each connection after 2 MiB, it exited with 3 and named intact objects.

**Cause.** An undelivered object counted as damaged if the store still rejected a range after its end. That short reply passed the proxy.

**Fix.** It also reads the object in ranges of 64 KiB. Only if one of those fails too is the object damaged; otherwise the tool exits with 1.

**Cost.** Up to one further GET per 64 KiB of an undelivered object.

**Test.** `test_verification_does_not_report_interrupted_transfers_as_damage`.
