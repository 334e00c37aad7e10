# One outdated users file rejected logins while another node was paused

**Found by** an independent tester (a model) of the router.

**Symptom.** With one follower's users file outdated and another follower paused, about half of 40 valid routed logins got `WRONGPASS`.

**Cause.** The [repetition of a rejected login](bug-router-outdated-users-file.md) applied only to a request's first attempt, which the paused node had used.

**Fix.** The first rejection is repeated, whatever attempts preceded it.

**Test.** `RouterLoginTest.RejectedLoginIsRepeatedAfterAnAttemptOnAPausedNode` fails without the fix. The tester's script passes with it.
