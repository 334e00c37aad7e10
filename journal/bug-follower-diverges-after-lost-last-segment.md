# A follower combined a lost segment with the next term

**Found by** an independent tester (a model) of the core.

**Symptom.** The store lost the last segment, which a follower had applied, and a restarted primary reused its sequence and table id. The
follower served one tenant's rows under another's table name, and once promoted made every primary abort.

**Cause.** A segment of a later term with an applied sequence was skipped as a duplicate, and the stream was trusted across terms.

**Fix.** A follower uses a new term's segments and proofs only after it has found the seal at its own end of the log. It proves no freshness
from an end that the next term's objects, or its primary's replies, contradict. It adopts no checkpoint of a later term than its log. It
restarts from the new term's checkpoint if that is ahead, and otherwise exits.

**Cost.** After a takeover, each follower reads the store once before it uses the stream.

**Review.** An independent reviewer (a model) found that the check was skipped below the log floor, where a history keeps the next term's
segments. It now applies there too (`test_resumed_follower_does_not_continue_*`).

**Test.** `test_follower_does_not_combine_lost_last_segments_with_the_next_term` in `tests/faults/test_log_damage.py`.
