# `PROMOTE` during a large write left other writes indeterminate

**Found by** an independent tester (a model) of the promises.

**Symptom.** Writes got `INDETERMINATE` if `PROMOTE` arrived while the follower applied a million rows.

**Cause.** The loop that applies segments also sent the request and read the heartbeats, so the candidate took its own delay for the
primary's silence.

**Fix.** The request is sent directly, and only the time spent waiting for a message counts as silence.

**Test.** `BusyCandidateSwitchoverTest.*`.
