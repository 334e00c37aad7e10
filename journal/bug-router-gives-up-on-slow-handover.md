# After SIGTERM on a slow store, the router refused writes too early

**Found by** an independent tester (a model) of the router.

**Symptom.** With 900 ms for each store request, routed writes got `UNAVAILABLE` 3.5 s after the primary's SIGTERM. After `PROMOTE` they waited for the successor.

**Cause.** A stopping primary may have no successor, so the router counted its stop as a planned switchover only once the term had risen.

**Fix.** `TOPOLOGY` says whether a node is promotable, and one such node suffices.

**Cost.** If that node cannot take over, writes are refused after 10 s instead of 3.5 s, while the stopping primary still answers.

**Test.** `WriteWaitsLongerForAStoppingPrimaryOnlyIfAnotherNodeIsPromotable`.

**Two leads of that tester,** shown with scripted nodes. A stopping primary that lagged on such a store counted as one that had lost it, so its last writes became `INDETERMINATE` after 3.5 s; it no longer does.
After a kill of the primary, a write used up its only repetition on another link of the dead process; it now waits for the node's next report. The tests are `WriteWaitsForAStoppingPrimaryThatLagsOnASlowStore`
and `WriteOfALostLinkIsNotRepeatedOnAnotherLinkOfTheKilledNode`. With 1.1 s for each request, the switchover itself took 12.5 s, which exceeds the router's 10 s.
