# An outage that ended before the first trial deposed the primary

**Found by** an independent tester (a model) of limits. [The first fix](bug-healthy-primary-deposed.md) covered only outages that a trial meets.

**Symptom.** The store left PUTs unanswered for 6 s. Nine seconds after it had recovered, the follower took over "from a stalled primary".

**Cause.** The primary repeats an unanswered PUT of a pack after about 6 s and 17 s. Trials of background work start late on purpose: after 12 s for a checkpoint, and after 11 s for the log of a primary on log nodes.
They all passed, so the follower concluded that it could do what the primary could not.

| Option | Verdict |
| --- | --- |
| Always let such a stall outlast the request timeout | A primary that alone cannot store checkpoints would stay for 43 s instead of 15. Rejected. |
| Start the trials early | Each writes up to 18 MiB, to a store that may be slow already. Rejected. |
| Repeat stalled requests once another one succeeds | The primary's other requests wait for the same timeouts. Rejected. |
| **Probe the store from the start of the stall** | Chosen |

**Fix.** A promotable follower writes a few bytes once a second while the primary reports a stalled checkpoint, or while the stored log has lagged without progress for a second. An unanswered probe counts like an unanswered trial.
It needs nothing new from the primary, so it also protects one of 0.5.0.

**Cost.** A PUT and a DELETE a second during a stall. A primary that does not recover from an outage is replaced up to 31 s after its end.

**Tests.** `test_outage_that_ends_before_the_first_trial_does_not_depose_the_primary`, and `RoleMachineTest`.
