# A promoted standby accepted a token of its source without the rows

**Found by** an independent tester (a model) of the fixes of copies and repairs. Version 0.5.0 has it too.

**Symptom.** A standby had the root of a repaired or promoted source, but not yet all the log before that root's position gap. After a switch, it answered a token from the end of the gap without rows that the session had read.
`PROMOTE` also replied `UNAVAILABLE`, and then succeeded.

**Cause.** A takeover of a standby seals the log twice, before and after it records its own gap. The first time, it also wrote the segment that crosses the *source's* gap, so it claimed that state as shared.

**Fix.** No such segment is written while the root is a standby's. Its own gap then starts where its log ends, and includes the source's.

**Cost.** A standby that has the whole log before the gap, but not the segment after it, also answers `DIVERGED` for that one position.

**Open, and new with this fix.** Another independent tester (a model) showed that nodes of 0.5.0 on such a promoted standby accept the source's later tokens, probably because that version does not merge overlapping gaps.
The fix stays, since the old bug affected every version, and this one ends with the upgrade. Shortening the source's origin in the root, so that the gaps do not overlap, was not tried.

**Test.** `tests/faults/test_standby_of_repaired_source.py`.
