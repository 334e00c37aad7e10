# A routed read stayed on a follower that had lost the log or the store

**Found by.** Independent testers (models) of the router and of the audit.

**Symptom.** A read that waited for a position stayed for its whole `WAIT` on a follower that was partitioned from the primary and the store, although other
nodes had the position. Beside a follower without only the store, some pipelines took 1 to 5 s.

**Cause.** Such a follower answers probes, so it is not ejected. Only a hedge moved a read from it, and there is none for a wait for a future position, for a
pipeline of over 16 reads, or once the budget is used up.

**Fix.** Once a connection has delivered nothing for 250 ms, its reads are also sent to another node, outside the budget: always if its node lags, and
otherwise if the other node has had no such stall or overload for 2 s and has at most half as many outstanding reads. A first attempt without the last
condition added 45% to an overload of all followers, before their stalls were known.

**Cost.** Those reads run twice, and still take up to 350 ms. `SNAPSHOT.BEGIN` leaves only a node that lags.

**Test.** `test_waiting_read_leaves_a_follower_that_is_partitioned`, `WaitLeavesAFollowerThatStartsToLag`, `DeepPipelineLeavesAFollowerThatAnswersOnlyProbes`.
