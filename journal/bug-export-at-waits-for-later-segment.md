# `export --at` waits for an undeliverable segment after the requested time

**Found by** an independent tester (a model).

**Symptom.** While the store answers 503 for one later segment, the export is correct, but took 7.8 s with `--retry-timeout 4s`.

**Cause.** `check_time_is_unique` reads 5 minutes of log after the time, because only those segments show that a clock went back. It retries each like any other.

**Open.** A shorter timeout for these reads was rejected: a brief outage would then end the check, and `--at` could select a wrong state instead of refusing an ambiguous time.
Skipping the segment while the store delivers its neighbors was rejected too. After one step back, it can be the only segment with an earlier time, if the next write comes after the clock has caught up.
No other object has that time, so only waiting for the segment can give the right answer. `--position` needs no later segment.

**Test.** `test_export_at_a_time_does_not_wait_for_an_undeliverable_later_segment`, an expected failure.
