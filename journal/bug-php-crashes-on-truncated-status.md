# The PHP example crashed if the connection ended inside a status reply

**Found by** an independent tester (a model) of the clients.

**Symptom.** If the connection ended after `+O`, PHP exited with "Out of memory" and threw no exception.

**Cause.** A regression of the [check for late replies](bug-php-late-auth-reply.md), which set `OPT_REPLY_LITERAL`. With it, phpredis 5.3.7 copies a truncated status with an invalid length.

**Fix.** The option is not set. Every sequence begins with `CLIENT ID`, whose integer cannot be mistaken for the reply to `AUTH`. The mocks of `test_php.py` answer that command.

**Regression.** An independent tester (a model) showed that a late integer passed for that reply. An integer for any later command is now an error too (`test_php_late_integer.py`).

**Cost.** One more round trip for each transaction.

**Test.** Two cases of `tests/clients/test_php_disconnection.py` fail without the fix. Its third case tried the lead that `close()` replaces
a `COMMITTED` exception when it cannot reconnect, which did not reproduce.
