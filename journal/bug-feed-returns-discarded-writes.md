# The change feed returned writes that a repair had discarded

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A repair ended the log before a lost segment, which the store later delivered again. A consumer whose cursor preceded the repair's checkpoint received the discarded writes.

**Cause.** A repair continues the log in other slots, and deletes nothing. `LogCursor` followed the old slots, and compared only the start of each segment with the origins.

**Fix.** `LogCursor`, through which the feed and the tools read the log, refuses a segment that ends inside the gap of an origin. A stream of the feed that fails behind a later checkpoint is replaced by one
from that checkpoint, so the consumer gets no error either. `fstore history` was not affected: it ends each replay at the next kept checkpoint.

**Test.** `test_feed_skips_the_writes_that_a_repair_has_discarded`.
