# A router sent fresh reads to a follower that was cut off from the primary

**Found by** an independent tester (a model) of the core.

**Symptom.** One of three followers lost its stream, on log nodes and profile `s3`. At about 2,000 reads a second, hedging hid that. At about 30,000 with `LATEST`, in pipelines of 32, their p99 was 75 to 87 ms, against 22 to 27 ms without the fault.
No read failed. The machine was shared, so these times are indicative.

**Cause.** Such a follower [now proves its freshness](bug-cut-off-follower-refuses-latest.md), so it no longer counted as `lagging`. But its fresh reads wait for uploads.

**Fix.** A follower is also `lagging` if the primary's `TOPOLOGY` omits it, and lists at least half of the followers. Without that second condition, each takeover would move all reads to the primary. The p99 was then 30 ms.

**Cost.** That follower gets no reads with `MAXSTALE` either, and now also without log nodes. If most followers are cut off, they keep their reads.

**Test.** `tests/faults/test_router_cut_off_follower.py`.
