# `--write-timeout` did not cover the wait for client memory

**Found by** a model that compared the pages of the manual.

**Symptom.** With `--write-timeout 1s`, a write of 16 MiB had no reply after 4 s while another connection's open transaction held the memory.

**Cause.** The timeout started when the write was submitted. Before that, each growth of its input, its parsing and its mutations could wait 30 s for memory.

**Fix.** These waits add up and count toward the timeout. They end after three quarters of it, so that a late grant leaves time for the commit. The time
that the client takes to send does not count. A refusal for memory counts as a failed write for the pipeline behind it.

**Transactions.** A refusal inside `MULTI` already aborted the transaction, and still does. `MULTI` itself is never refused: only a request of at least
64 KiB is skipped.

**Cost.** Under memory pressure a write is refused after 7.5 s instead of 30 s. A pipeline that keeps others from memory is therefore refused after 5 s instead of 10 s.
The router still allows a large write 30 s more, which a primary of 0.3.0 needs.

**Tests.** The last three in `tests/integration/test_memory_fairness.py`.
