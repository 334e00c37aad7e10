# The PHP example committed part of a transaction

**Found by** an independent tester (a model) of the clients.

**Symptom.** With a `false` or `null` argument, `executeTransaction()` committed all other commands, without a `ROW.CAS` guard too. If the
warning was converted to an exception, the commands before it committed with the next transaction.

**Cause.** phpredis queues nothing for such a command and returns `false`, which the example ignored. Nothing discarded the open pipeline
after an exception.

**Fix.** The types of all arguments are checked before anything is sent. Each command's reply is checked before the next is sent, and any
failure closes the connection, which discards the transaction.

**Test.** `test_transaction_with_an_invalid_command_commits_nothing` in `tests/clients/test_php.py`.
