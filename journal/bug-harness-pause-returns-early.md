# A process kept running after the harness had paused it

**Found by** a run of `.ci/run` in a fresh clone.

**Symptom.** `test_library_follows_the_primary_and_repeats_no_write` once got the acknowledgement of a write that it had sent after pausing
the store.

**Cause.** Linux gives SIGSTOP to one thread, and the others run until that thread is scheduled. `Process.pause()` returned at once. With
the store on one CPU beside 12 busy loops, 11 of 25 writes committed after it. The failed run itself was not traced.

**Fix.** `pause()` waits until a thread has stopped. In the same experiment, 0 of 25 writes then committed.

**Test.** The test that had failed is unchanged.
