# Concurrent `LOG.READ` requests all passed `read-bytes`

**Symptom.** 100 waiting consumers got 100 MiB at once under a limit of 1 MiB a second, and the debt then blocked all reads of the tenant. Found by an independent tester (a model) of rights and limits.

**Cause.** The limit was checked on arrival, and the reply was charged unconditionally.

**Fix.** Both `reads` and `read-bytes` are checked and charged in one step, the second when the reply is ready, as for reads of rows. The prefixes of one tenant are charged together, or a request could be refused for its own first part.

**Test.** `test_waiting_consumers_do_not_all_pass_the_limit_of_read_bytes` in tests/integration/test_log_command_waits.py.
