# A member with a slow processor delays the adoptions of others (open)

**Found by** the simulation: seed 50732, the only failure among 100,000 on commit e53427ad. It has not been reproduced on real processes.

**Symptom.** While one member had a slow processor, another node took 2,150 ms to adopt a checkpoint. The failed check is one of liveness.

**Cause.** Unknown. The log shows adoptions that wait for the peer and time out. The seed passes on commit 2d9c0d26, but any added request or timer changes a seed's schedule.

**No fix was attempted.**

**Test.** `tests/integration/test_slow_member_seed.py`, an expected failure.
