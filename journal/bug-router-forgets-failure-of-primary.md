# A briefly silent successor extended a routed write's deadline

**Found by** a developer (a model), who ran the fault tests while random processes were paused for up to 0.35 s.

**Symptom.** In `test_large_write_is_answered_within_four_seconds_of_the_failure_of_the_primary`, the reply came 4.5 s after the kill. It could have taken the successor's whole `--write-timeout`.

**Cause.** The 3.5 s of a failover apply to a repeated write only while the directory knows of a failed primary. It keeps one id. A pause of 0.14 s made the successor the failed primary, and its next report cleared the id.

**Fix.** The session records at the time of sending whether a failure preceded its writes. This costs one assignment for each batch of writes.

**Test.** `test_brief_silence_of_the_successor_does_not_extend_the_deadline_of_a_failover`, which waited until the client's timeout without the fix.
