# No reader found the end of a log that outgrew each listing

**Found by** an independent reviewer (a model) of [the listing of the log](bug-false-not-found-ends-log.md).

**Symptom.** With listings of 8 s and one sequential writer, a follower without its stream never served. `fstore history` never ended either.

**Cause.** A listing ends after 1,000 objects, and a truncated one proves nothing. Each repetition began at the end of the log, and was truncated again.

**Fix.** A proof needs only an upper bound of the log. After a truncated listing, the next one starts ahead by 1.5 times the segments written since. Once the reader
has read up to that start, and all that is listed after it, it has every segment that was committed before the listing. If the log does not get there within three times the interval
between the two listings, the reader lists from its slot again. So no "not found" is trusted. An earlier term is always listed from the reader's slot.

**Review.** An independent tester (a model) found that an outage between the two listings made the wait three times as long as that outage. It now also ends after four times the listing's own duration
(`test_follower_serves_soon_after_an_outage_that_followed_a_truncated_listing`).

**Rejected.** Further pages fall behind in the same way. Aiming the 1,000 listed objects at the expected end of the log needs no waiting, but failed the test, whose writer has no steady rate.

**Cost.** Such a proof takes about 2.5 times as long as a listing, and five times if the writes stop right after the truncated one.

**Tests.** `TruncatedListingTest`, which [replaced](check-allowances.md#skips) two tests on real processes. `FollowerTest.ListingAheadOfTheLogDoesNotConfirmAFalseNotFound` checks the safety.

`ListingAheadOfTheLogDoesNotConfirmAFalseNotFound` passes with the fix reverted, since the old code skipped no slots.
It fails if `is_skipped` is always false.
