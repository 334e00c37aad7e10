# The PHP example returned wrong values after a read timeout inside a reply

**Found by** a developer (a model), who read phpredis's loop for values while trying to [bound it](bug-php-damaged-reply.md), and by an independent tester (a model) of the clients.

**Symptom.** A connection was silent inside a reply for longer than the read timeout, and then went on. `["0123456789", "abc"]` was returned as
`["012356789\r"]`, a missing row as `""`, and ten rows as none. A commit returned no position. The rest of an error stayed on the connection.

**Cause.** phpredis 5.3.7 accepts a length without its line end, skips an element of an unknown type, and loses one byte of a value at each timeout.
An earlier trial had a single value, which only throws.

**Fix.** `Session.php` discards a reply that took as long as the read timeout, and closes the connection. For `EXEC` it throws `COMMITTED`.

**Cost.** The read timeout now limits a whole command, also one whose reply arrives steadily.

**Tests.** `test_reply_that_a_timeout_interrupts_is_not_returned` and `test_timeout_inside_the_reply_of_exec_closes_the_connection` in `tests/clients/test_php.py`.
