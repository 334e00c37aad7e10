# Open: `--write-timeout` does not cover the wait for client memory

**Found by** a model that compared the pages of the manual.

**Symptom.** With `--write-timeout 1s`, a write of 16 MiB had no reply after 4 s while another connection's open transaction held the memory.

**Cause.** The timeout starts when the write is submitted. Before that, the request can wait up to 30 s for memory, also while it is only partly received.

**Not fixed,** and no fix was built.

**Test.** `test_write_that_waits_for_memory_gets_a_reply_within_the_write_timeout`, expected to fail.
