# A follower with 128 MiB exceeded that limit by over 256 MiB

**Found by** the project's own memory measurements; an independent tester (a model) reproduced it.

**Symptom.** In a bulk load through a primary with 1 GiB and slow manifests, the follower reached 409 MiB.

**Cause.** A follower holds all log after the newest checkpoint, up to the primary's overlay limit of 256 MiB. At that peak it also rebuilt and fetched
the checkpoint's pages, for a cache that had shrunk to 16 MiB.

**Fix.** While its overlay is over its own limit, a node adopts without warming its memory. The peak is then about 345 MiB. Smaller fetch batches alone changed nothing.

**Not done.** The log itself is not bounded by the follower's limit, so smaller limits are still exceeded by more, as the manual says. Pausing the log before a checkpoint
exists would leave the follower stale, and unable to take over, for as long as there is no primary.

**Cost.** The rows of such a checkpoint are cold.

**Tests.** `OversizedOverlayTest`.
