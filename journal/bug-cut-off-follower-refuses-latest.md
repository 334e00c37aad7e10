# With log nodes, a follower needed the primary for every proof

**Found by** the developers (models) of the log nodes, who documented it as a limit.

**Symptom.** A follower that reached the store and the log nodes, but not the primary, refused `LATEST` and every new connection for as long as the partition lasted. So did all followers without a primary, even if the store had every write.

**Cause.** Members count batches, and stored segments have no batch index. So nothing told such a follower which position covers all committed batches.

| Option | Verdict |
| --- | --- |
| Read the last batch from a member | A read seals the generation. |
| Compare the members' count with that of the root's checkpoint | Needs no new field, but a proof would take longer than the default `WAIT` of 1 s. |
| **Let each `Append` carry its end position, which the member repeats in its replies** | Chosen |

**Fix.** The follower probes two open members, and meanwhile finds the end of the stored log. If the root names the same generation before and after, it is fresh once it has applied the higher of those positions.
The member keeps the position only in memory, since a restart seals the generation. It may belong to a batch that never commits, which delays a proof but does not falsify it. A primary or member of 0.5.0 reports none, and the follower refuses as before.

The model has this as `read_with_member_proof`. It finds a stale read without the second member, without the store (a switch uploads batches that no member has), and without the last read of the root (a later generation leaves the old members open).

**Cost.** 8 bytes in each `Append` and reply. A follower without a stream sends 20 probes a second, and more while reads wait.

**Still open.** A follower that has missed more than the primary's 32 MiB of log cannot catch up while the store is down. The members have that log, but only a read that seals them returns it.
A second kind of read would compete with commits for their disks, and the follower's overlay would fill, since it can adopt no checkpoint. It was not built. The expected failure is `tests/known_issues/test_follower_cannot_catch_up_in_store_outage.py`.

**Tests.** `test_follower_that_is_cut_off_from_the_primary_serves_every_acknowledged_write`, and `QuorumLogTest.FollowerThatIsCutOffFromThePrimaryWaitsForTheMembersLastBatch`.
