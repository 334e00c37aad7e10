# The router did not hide a node that had lost the store

**Found by.** Independent testers (models) of the router and of the audit.

**Symptom.** Reads failed with "a page could not be read" beside idle nodes. A write to such a primary was answered after 6.3 s
instead of 4 s.

**Cause.** That refusal counted as overload, and hedges had used up the budget. A write waited until the primary was replaced.

**Fix.** Such a read is repeated outside the budget. A write gets `INDETERMINATE` after 3.5 s if the primary has had no proof of
freshness for 3 s while another node has.

**Cost.** A read that is not hedged still waits for `--page-fetch-timeout` first. A write that would have committed after 3.5 s to
10 s is `INDETERMINATE`.

**Test.** `RepeatsAPageFailureOutsideTheBudget`, `WriteIsAnsweredWithinFourSecondsIfOnlyThePrimaryLosesTheStore`.
