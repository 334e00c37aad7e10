# A pipeline of `EXPIRE` stalled or starved other tenants

**Found by** an independent tester (a model) of the string commands.

**Symptoms.** 8,000 pipelined `EXPIRE`s of one 8 MiB value stopped all writes for 7 to 10 s, also with `NX`. And while one connection kept 200 `ROW.EXPIRE`s of 200 KB in flight, each one of another tenant timed out.

**Causes.** The prefetch of a queued write was a whole validation outside the fair queues, which copied the value twice. And the client that exceeded the memory for conditions got every further grant at once.
A pipeline reserves for its next write before the previous one commits, so its excess never ended. These reservations also had no tenant.

**Fix.** A prefetch copies no value over 1 KiB, and no validation copies one that the write neither returns nor logs. A client's next write waits until its excess has ended, and reservations name their tenant.
That wait precedes the write's first reservation: a write whose own pages cause the excess must still get the memory for its value.

**Cost.** One client has at most the memory for conditions in flight, plus one write, which bounds its rate of large `EXPIRE`s.

**Follow-up.** A second independent tester showed the same stall, of 2.7 to 6.7 s, with transactions that conflict after a `ROW.EXPIRE`: the first validation copied the value, and only a successful one was charged.
Now each validation before the reservation copies no value over 1 KiB. A later `ROW.CAS` of the rewritten key would then compare with an empty value. Transactions that expect
an empty value or one over 1 KiB therefore still copied at once, and could cause the stall. Now such a condition compares with the row from which the value would have been copied, and a row of the transaction itself is not copied.

**Tests.** The three tests of pipelines, `test_conflicting_transactions_copy_no_value` and `test_condition_sees_the_value_that_its_transaction_has_rewritten` in `tests/integration/test_old_values.py`.
