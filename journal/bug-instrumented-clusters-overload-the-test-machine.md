# Instrumented clusters overloaded the test machine

**Found by** CI, in which `test_no_read_fails_while_one_follower_does` failed under ThreadSanitizer. It had failed once under AddressSanitizer, beside a second test run.

**Symptom.** 305 of 10,740 reads got `UNAVAILABLE`, most while one of the two followers was down.

**Cause.** The stage ran 24 tests at once on 32 cores, and its first ones each have an instrumented store, three nodes, a router and a generator. The median read took 40 to 590 ms from the first second, before any fault,
and the nodes' flight recorders blamed other processes. The workload is an open loop, and nodes and routers refuse the excess of such a client. The report has only the code, so that this was the refusal is an inference.

**Fix.** The sanitizer stages run three tests for every eight cores instead of six. The test is unchanged.

The same run also failed its `release` stage, but only the end of its output was kept. `scripts/test.sh` now ends with the failed tests of all stages. A repeat on an idle machine had no such failure. Of 740 tests at a load of 130,
one failed, which may have been the one:

## A race in the test of a replaced seal

`test_deposed_primary_that_replaces_the_seal_commits_nothing` hides the root from a primary, starts a successor, and then writes to the deposed one. That takeover takes 6.3 s, since it waits for a paused follower.
After 7.5 s without a proof of its term, a primary refuses writes that name no term, so the write never reached the log. A pause of 3 s at that point failed the test in three runs of four.

The client now sends `CLIENT TERM 1`, which skips that refusal, and the test passes with a pause of 4 s. Its assertions are unchanged. Another engineer (a model) met the same failure, and chose the same correction.
