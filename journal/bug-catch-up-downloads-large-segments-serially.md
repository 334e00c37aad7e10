# A restarted follower downloaded large segments serially

**Found by** an independent tester (a model) who compared this version with 0.3.0, which does not have the bug.

**Symptom.** Under 50 to 70 MiB/s of values of 2 to 6 MiB with the latency of S3, a restarted follower stayed `recovering` for over 30 s.

**Cause.** A regression of the [memory bound](bug-catch-up-exceeds-memory-bound.md). The window follows the size of the last segment, so one small
segment widened it to up to 512 GETs of 160 KiB each. Each larger segment was rejected, and downloaded again only when it was next.

**Fix.** Rejected segments are requested again in parallel, earliest first, with twice the size of the last large segment or of their previous limit.
All requests but the first share the 80 MiB: one in flight counts with its limit, a completed one with its size.

**Not chosen.** A window that follows the largest recent segment. One segment of 32 MiB would leave two parallel GETs for the small ones after it,
too few for a busy log.

**Cost.** A segment that exceeds its share still needs a second GET and a new connection, and more if sizes vary by over a factor of two.

**Elsewhere.** `LogCursor` in `history_reader.cc` also repeats a rejected GET serially, but its window grows by only two for each segment, and its
limit always admits an ordinary segment. It is unchanged and was not measured.

**Test.** `FollowerTest.DownloadsLargeSegmentsBetweenSmallSegmentsInParallel` allows 19 round trips, and needed 91 without the fix.
The in-memory store of the tests ignored `max_byte_count`, and now enforces it.
