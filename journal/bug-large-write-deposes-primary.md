# A large write on a slow link deposed a healthy primary

**Found by** an independent tester (a model) of the core.

**Symptom.** At 8 MiB/s to the store or between the nodes, each write of 60 MiB caused a takeover.

**Cause.** The follower compared the segment with probes of at most 9 MiB. On the stream, heartbeats wait behind the segment.

**Fix.** The primary gets three times the probe's duration, scaled to the segment's size. A follower without heartbeats sends a [liveness
request](bug-isolated-follower-takes-primary-role.md), which that primary answers.

**Test.** `LongLogTest.LargeSegmentOnASlowLinkCausesNoTakeover`.
