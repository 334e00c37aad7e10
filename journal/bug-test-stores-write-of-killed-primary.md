# A test removed its fault before a killed primary's PUT had arrived

**Found by** a run of all tests, in which the page store was slow.

**Symptom.** `test_copy_without_a_primary_names_the_position_that_the_store_has` failed once. The store had position 3, which the test means to keep out of it, and `fstore copy` rightly said so.

**Cause.** The test lets PUTs of segments fail, writes on the log nodes, kills the primary and removes the fault. The primary's PUT can then still be in its socket, and the store can handle the removal first.

With the store paused across the kill, that happened in 7 of 8 runs, and in none of 8 with the fix.

**Fix.** `PageStore.remove_faults_after_kill()` first waits until the store has closed the connections that their clients have ended. Five places with that sequence use it, and no assertion has changed.
