# A valid cursor got UNAVAILABLE after an idle history window

**Found by** a review of the feed's code by a model.

**Symptom.** After a takeover and one history window without a write, `LOG.READ` at the last position got `UNAVAILABLE ... the store no longer has the segment`, although the cursor was valid.

**Cause.** Empty segments give one position several slots. A node remembered the first slot of each position, and preferred it to the kept checkpoint at the same position. The history keeps only the log from that checkpoint's slot on.

**Fix.** A remembered point, or one at which an earlier stream ended, is used only if its slot is not before the kept checkpoint's. The node also remembers a position's newest slot, so that it still needs no catalog.

**Test.** `tests/faults/test_feed_after_idle_history.py`.
