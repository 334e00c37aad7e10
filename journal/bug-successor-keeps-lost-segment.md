# A successor did not store a lost segment that it had applied

**Found by** an independent tester (a model) who followed up open leads.

**Symptom.** The store lost the last segment, and a follower that had applied it took over. It sealed the log after the hole. That position could not be exported, and after a crash before the next checkpoint no node started.

**Cause.** A candidate read the log only from its applied slot on, and asked only other nodes for lost segments.

**Fix.** It lists the slots of the segments that it has in memory, beside its search for the end of the log, and stores the missing ones before the seal.

**Cost.** One listing in each unplanned takeover by a running follower.

**With log nodes.** A node that has applied batches has no such segments, and keeping a joined copy would cost every follower memory and CPU time for each write. So after the seal, the candidate lists the slots of
the generation, and rebuilds the missing ones from the members, beside its recovery of the tail. That costs one more listing in an unplanned takeover. Only the history needs these segments, so the takeover
continues after an error, or after 5 s.

**The members' last slot.** A review found that a switch without a quorum can store more batches in it than they have, so at first it was restored only if it ended with a cut. It is also complete if it ends at the candidate's
applied position, or where the next stored segment begins. The candidate's memtables show whether it had a cut. The case is narrow: the candidate must have read that segment from the store, and then either have evicted it
from memory, or have listed it before the loss. If the members have only a part of it, no second copy exists, and the candidate logs that.

**Tests.** `test_successor_restores_the_lost_segments_that_it_has_applied`, `test_successor_restores_lost_segments_from_the_log_nodes` and `test_successor_restores_the_last_segment_of_the_log_nodes` in `tests/faults/test_log_damage.py`.
