# A hidden pause extended `MAXSTALE`

**Found by** an audit of the promises, and until now listed as a limit.

**Symptom.** A follower that was cut off and paused for 3 s served `MAXSTALE 2000` with an old value, if `CLOCK_BOOTTIME` omitted the pause, as under some hypervisors.

**Cause.** The age of a proof was measured with that clock alone.

**Fix.** Each reader thread compares the wall clock with it before it serves such a read (`PauseDetector`). After a forward step of over 10 ms, only a later proof counts. A step that is no pause thus costs one proof,
or refusals if the node is cut off. A pause that both clocks omit cannot be noticed without a message, which is what `LATEST` sends.

**Cost.** A read with `MAXSTALE` reads two clocks instead of one. Other reads are unchanged.

**Test.** `test_follower_refuses_a_stale_read_after_a_pause` in `tests/integration/test_consistency_limits.py`, whose last case was expected to fail.
