# A deposed primary committed on a new generation

**Found by** an independent tester (a model) of the assumptions about stores.

**Symptom.** A follower took over while the primary's update of the root for a new generation was stalled. The store applied that update and ignored `If-Match`.
The deposed primary then acknowledged writes that its successor never read.

**Cause.** The status of that PUT was the only fence of a switch. A commit in the store has two.

**Fix.** After the update and before the first commit, the primary follows its log from the generation's first slot, and looks for a seal. A successor reads the root after it has
stored its seal, so it has either seen the update or sealed before it. If there is a seal and the root still has the old term, the node exits. Its proofs of freshness
make the same check while the root names a generation that has not passed it.

**Rejected.** Asking the old members whether they are sealed: a switch must work without them, and one from the store has none.

**Cost.** Opening or replacing a generation takes one more GET, and one for each segment that was stored during an overlap.

**Test.** `test_deposed_primary_commits_nothing_on_a_new_generation` in `tests/faults/test_ignored_conditions.py`, and the simulation's fault `ignore_condition_of_switch`.
