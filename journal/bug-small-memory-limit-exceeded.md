# A follower with 128 MiB exceeded that limit by over 256 MiB

**Found by** the project's own memory measurements; an independent tester (a model) reproduced it.

**Symptom.** In a bulk load through a primary with 1 GiB and slow manifests, the follower reached 409 MiB.

**Cause.** A follower holds all log after the newest checkpoint, up to the primary's overlay limit of 256 MiB. At that peak it also rebuilt and fetched
the checkpoint's pages, for a cache that had shrunk to 16 MiB.

**Fix.** While its overlay is over its own limit, a node adopts without warming its memory. The peak is then about 345 MiB. Smaller fetch batches alone changed nothing.

**The log itself.** That left the log unbounded: beside a primary with 4 GiB and stalled checkpoints, a follower of any size held up to 1 GiB. Pausing the log would leave the follower stale, and unable
to take over, for as long as there is no checkpoint. So a follower's `Hello` now names the overlay that fits in its memory: three quarters of its limit, and at least the default of 256 MiB. The primary uses the lowest among its
own limit and those of its connected followers. A follower that connects while the overlay is already larger, or whose primary runs 0.5.0, still holds all of it until the next checkpoint.

**Cost.** The rows of such a checkpoint are cold. With a follower of under a third of its memory, a primary of over 1 GiB refuses writes sooner while checkpoints fail.

**Tests.** `OversizedOverlayTest`, and `test_primary_keeps_its_overlay_within_the_memory_of_a_small_follower`.
