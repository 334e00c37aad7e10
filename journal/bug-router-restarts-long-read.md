# Ejections restarted a long read without limit

**Found by.** An independent tester (a model) of the router.

**Symptom.** While each node paused for 40 ms in turn, a count of 0.5 s had no reply after 20 s.

**Cause.** Each ejection abandoned the attempt, and nothing counted that.

**Fix.** After two ejections a read stays on its node.

**Cost.** If that node then stays paused and the read is not hedged, it waits 3 s.

**Test.** `BriefPausesRestartAReadAtMostTwice`.
