# A follower whose adoption was late dropped its cached rows

**Found by** a review of the code (by a model), after [an hour at the peak](peak-soak.md).

**Symptom.** An overloaded follower stayed overloaded when the load had fallen to 70% of its capacity. It refused reads, became stale, and restarted from a checkpoint.

**Cause.** Saturated readers left adoption less CPU time than the writes needed. The overlay grew, took the cache's memory and finally paused the log. Adoption only aimed at the newest checkpoint, which the paused log could not reach,
so the node restarted from it, which invalidates all cached rows.

**Fix.** Adoption has the readers' priority. A full overlay ends its warming, and makes it adopt a checkpoint that the log has reached. [Recovering from an overload](overload-recovery.md) has the measurements.

**Cost.** 6% fewer reads are served in an overload on two CPUs. Until its packs are on the disk, the pages of a checkpoint whose warming was ended come from peers or the store.

**Tests.** `SlowAdoptionTest`, `FollowerTest.FullOverlayEndsTheWarmingOfAnAdoption`, and `tests/integration/test_overload_recovery.py`.
