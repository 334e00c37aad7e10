# Stock libraries repeat a write, or omit a command of a transaction (open)

**Found by.** An independent tester (a model) of the clients. The repeated write was a documented limit.

**Symptom.** With its defaults, ioredis commits one `ROW.INCRBY` twice after a lost reply. node-redis commits a transaction without the command that has a number as an argument.

**Cause.** ioredis sends unanswered commands again on a new connection. `commandsToWrite()` of node-redis skips a command that it cannot encode, and sends `EXEC`.

**Fix.** None is possible in the server. In both cases it receives exactly the bytes of a correct program: two clients that each increment once, or a shorter transaction.
RESP has no request id, and `MULTI` no command count. A server that refused the defective sequence would refuse the correct one too. The documented settings now include
the conversion of arguments for node-redis, and the test drivers use them.

**Cost and limits.** An application that omits the settings is still affected.

**Tests.** `test_write_with_a_lost_reply_commits_once` and `test_transaction_with_a_number_argument_commits_all_commands` in `tests/clients/test_libraries.py`.
Each passes with the documented settings, and is expected to fail with the defaults.

**go-redis 5 also returns another command's reply,** as a later tester found. `Pipelined()` judges its connection by the first error, so after `NOTABLE` and a read timeout it pools the connection with
replies outstanding. The server cannot see a client's timeout. The documented `Dialer` closes the connection at any read error.
`test_read_after_a_pipeline_timeout_returns_its_own_row` passes with that setting, and is expected to fail without it.

**go-redis 5 returns the first digits of an integer** if the connection ends inside it: 12 for a `ROW.COUNT` of 1234. Another independent tester (a model) found that with the documented `Dialer`.
`bufio.Reader.ReadLine()` returns a partial line without an error, and the server does not control where a connection ends. The `Dialer` now delivers only complete lines, which copies each reply once more.
`FailoverOptions` has no dialer, so with Sentinel the `Dialer` of an ordinary client asks for the primary. That client does not subscribe, and learns of a switchover from its first `READONLY`.
`test_disconnection_inside_an_integer_is_an_error` fails with the previous settings in both modes, and is expected to fail with the defaults.
