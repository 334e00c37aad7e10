# A time selected too early a state after a primary whose clock was ahead

**Found by** a developer (a model), by reading, while fixing [the expiry by such a clock](bug-wrong-clock-expires-history.md).

**Symptom.** For as long as that clock had been ahead, every later `--at TIME` selected the state before that primary.

**Cause.** The search and the replay both stop at the first timestamp after the time.

**Fix.** A time is refused if the kept checkpoints show that the clocks passed it twice. A primary keeps a checkpoint whenever its clock differs from the last one's time by the
interval, 5 minutes by default, so smaller errors can go unnoticed. Positions are unaffected.

**Cost.** Such times need `--position`.

**Test.** `HistoryTest.TimeAfterAClockThatWasAheadSelectsNoEarlierState`.
