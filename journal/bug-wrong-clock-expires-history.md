# One wrong clock expired the history

**Found by** the project's own journal, and reproduced by an independent tester (a model).

**Symptom.** A node whose clock was 25 hours ahead was the primary for 5 s, and deleted everything before the newest kept checkpoint. A
clock that was behind did the same later: its successor took its timestamps for old.

**Cause.** A checkpoint's age was the current primary's wall clock minus that of the primary that had kept it.

**Fix.** Expiry also needs `CheckpointAges`, which reads no wall clock. At a takeover it subtracts the `Last-Modified` of each kept manifest from
that of the new root, and from then on it adds monotonic time. A checkpoint that the store does not date counts from the takeover. No stored format changes.

**Rejected.** The `Date` header alone: a proxy on the primary's machine replaces it, and a store on that machine shares a jump of its clock. Counting only the
time for which primaries ran: downtime would postpone erasure, and it needs a new format.

**Cost.** One GET of one byte per kept checkpoint at a takeover. History expires up to 3 s later.

**Limit.** If the store and a starting primary share one wrong clock, that is indistinguishable from downtime.

**Tests.** `HistoryTest.ClockThatIsAheadExpiresNothingInsideTheWindow` and `TimesOfAClockThatWasBehindExpireNothingInsideTheWindow`.
