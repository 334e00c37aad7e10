# One slow download delayed a restart beyond 30 s

**Found by** an independent tester (a model), who saw a restart of 61 s and left no script.

**Symptom.** One GET without a reply delayed no restart much. One whose body arrived at a byte a second did: 41 s for a manifest, and 63 s for the listing of the log.

**Cause.** Any byte counted as progress, so the attempt lasted for the whole request timeout, and at over 4 KiB/s without a limit.

**Fix.** A download that outlasts the stall timeout is compared with a second one, for a third of that timeout. The second continues beside it if it is
four times as fast. The first is not abandoned, so a slow link still completes it.

**Cost.** On a slow link, each thread of the client runs one extra download for at most a third of the time.

**Test.** `test_restart_does_not_wait_for_one_slow_download` in `tests/faults/test_failing_reads.py`.
