# A copy accepted, or waited for, the tokens of writes that it lacks

**Found by** independent testers (models) of the standby and of earlier leads.

**Symptoms.** A copy of a promoted standby's state from before the switch served a read with a later token, and returned the earlier value. A copy, a duplicate or a repaired database answered
`BEHIND` instead of `DIVERGED` for the tokens of a later term, until somebody wrote to it.

**Causes.** The copy's gap contained the gap of the switch, and the binary search assumed disjoint gaps. And terms begin at the Unix time in microseconds, while only a standby's gap reached that far.

**Fix.** `PositionGaps` merges overlapping gaps, also those that 0.5.0 has stored. `Root::choose_first_position()` starts from the clock for all callers.

A database stayed ahead of its source by adding the lengths of all its origins' gaps to the clock. Gaps that reach the clock would then exhaust 53 bits within five generations. So each origin now adds
at most 2^45. A database whose positions already follow the earlier sum keeps it.

**Cost.** The positions of a new copy have 16 digits, like those after any change of primary.

**Tests.** In `tests/faults/test_reused_names.py`, and `PositionGapsTest`.

**Regression.** An independent tester (a model) of this fix found that two copies of one source accepted each other's tokens after about 60,000 writes. The limit of 2^45 had discarded
the random part of their gaps, so their terms began only as far apart as their clocks. An origin now adds at most 2^45 plus the low 44 bits of its gap, which are random. A smaller offset
could begin a term below the copy's first position. By calculation, the worst chain of copies now has about 135 generations; 0.5.0 had 255.
The test is `test_copies_of_one_source_begin_their_terms_far_apart`.
