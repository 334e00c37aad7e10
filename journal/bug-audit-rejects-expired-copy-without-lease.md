# An audit rejected the failure of a copy whose state had left the window

**Found by** a run of all tests, in which `test_full_store_keeps_the_guarantees` failed once.

**Symptom.** `fstore copy --at` could take no lease on the full store. Its time was 7.8 s old, with a window of 6 s. The root still had that state, and the copy then failed with `the store no longer has the segment`.

**Cause.** The test was wrong. Nothing keeps a state outside the window without a lease, but the audit recognized only the message `is before the history` as such a refusal.

**Fix.** For a copy of a past state without a lease, a missing segment counts as that refusal. An independent reviewer (a model) narrowed it to that case. As before, the checker accepts it only if the state has left the window by the end of the copy. The tool's message does not name the window, which would be clearer.
