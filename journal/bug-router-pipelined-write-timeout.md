# Each write of a routed pipeline had its own timeout

**Found by.** A developer (a model), who looked for the mistake of the nodes' write timeout in the router.

**Symptom.** In a store outage, each write that followed a read waited for another `--write-timeout`.

**Cause.** The router sends such a write only after that read, so the primary sees a late arrival.

**Fix.** The router refuses the writes that are queued when an earlier one of the connection times out.

**Cost.** That includes a write that arrived just before.

**Test.** `WriteBehindOneThatTimedOutDoesNotWaitAgain`.
