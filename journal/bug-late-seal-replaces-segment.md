# A late seal replaced an acknowledged segment

**Found by** an independent tester (a model) who followed up open leads.

**Symptom.** A candidate's first attempt to seal a slot was delayed, the old primary's segment filled the slot, and the candidate sealed the next one. The store then applied the first attempt and
ignored `If-None-Match`. The write was missing from the history, and after a crash from the database.

**Cause.** The candidate passed a slot for which its own PUT could still be in flight.

**Fix.** It first stores a copy of that segment, `log/TERM/SEQUENCE.copy`. The old primary acknowledges the segment only on a later seal, so the copy exists by then.
Readers take a seal with a copy for the segment. A candidate that follows an unfinished takeover does not know which slots that one has tried, and copies the last 32 after the checkpoint.

| Option | Result |
| --- | --- |
| Store the segments again under the new term | Followers that have applied them under the old term take that for a divergence. |
| Let the PUT of a seal expire | Each such takeover would wait for the expiry, which also depends on clocks and on presigned requests. |
| Treat two seals in a term as damage | It detects the loss, but does not prevent it. |

**Cost.** One PUT for each slot that is filled before its seal, and one GET for each seal that a reader meets. Release 0.5.0 ignores copies, and does not collect them.

**Limits.** A full store gets no copy. `fstore inspect` and `fstore repair` do not read copies, so they report such a seal as damage until the next checkpoint.

**Test.** `test_late_seal_does_not_erase_the_segment_in_its_slot` in `tests/faults/test_ignored_conditions.py`, and the simulation's fault `apply_late_seal`.

**Regression.** An independent tester (a model) found that copies kept purged rows under a primary of 0.5.0: the tool of 0.5.0 reported success, and the new one waited until its timeout.
`fstore purge` now deletes a copy that precedes the history once the primary has collected its segment. A copy beside a late seal still needs a new primary, and the purge does not report success until then.
The tool of 0.5.0 cannot be changed, so the upgrade steps require the new one. Test: `tests/faults/test_purge_of_segment_copies.py`.
