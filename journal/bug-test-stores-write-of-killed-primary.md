# A test removed its fault before a killed primary's PUT had arrived

**Found by** a run of all tests, in which the page store was slow.

**Symptom.** `test_copy_without_a_primary_names_the_position_that_the_store_has` failed once. The store had position 3, which the test means to keep out of it, and `fstore copy` rightly said so.

**Cause.** The test lets PUTs of segments fail, writes on the log nodes, kills the primary and removes the fault. The primary's PUT can then still be in its socket, and the store can handle the removal first.

**Fix.** About 30 tests have that sequence, and more list or change objects right after a kill, while the store may still be syncing the dead node's PUT.
After any process has exited, the harness's next request to a store, `set_faults()` included, first waits until the store has closed the connections that their clients have ended.
`kill()` itself does not wait, so several nodes still die together. No assertion has changed.
The first version read `/proc/net/tcp`. In a CI run that took 0.25 s, in which a restarted primary stored a checkpoint that its test did not expect. `ss` takes 0.03 s.

With the store paused across the kill, 8 of 8 runs fail without that wait, and none with it.
Not covered: requests that are still in a proxy, and a store that has had a hanging `late_put`, whose purpose is that race.
