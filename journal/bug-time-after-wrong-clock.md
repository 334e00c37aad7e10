# A time selected too early a state after a primary whose clock was ahead

**Found by** a developer (a model), by reading, while fixing [the expiry by such a clock](bug-wrong-clock-expires-history.md).

**Symptom.** For as long as that clock had been ahead, every later `--at TIME` selected the state before that primary.

**Cause.** The search and the replay both stop at the first timestamp after the time.

**Fix.** A time is refused if the kept checkpoints show that the clocks passed it twice. A primary keeps a checkpoint whenever its clock differs from the last one's time by the
interval, 5 minutes by default, so the kept checkpoints miss smaller errors. An independent tester (a model) showed that with a clock that was 4 minutes ahead for one write. The replay therefore reads on
after the first later segment, for up to 5 minutes of log, and refuses the time if the clock goes back behind that segment. Refusing only if it went back behind the time itself was tried first, and a second
tester showed that this omitted the write with the wrong time. Times before the whole history are ignored, since they are certainly wrong. An unreadable segment ends that search, so that damage after the time does not
prevent its recovery. Positions are unaffected.

**Cost.** Such times need `--position`. A replay by time reads up to 5 minutes more of the log, and waits for `--retry-timeout` if the store does not deliver a segment there.

**Test.** `HistoryTest.TimeAfterAClockThatWasAheadSelectsNoEarlierState` and `ClockErrorTest.TimeAfterAClockErrorBetweenTwoKeptCheckpointsSelectsNoEarlierState`.
