# Session.php returned another row after two timeouts

**Problem.** phpredis keeps its socket after a read timeout, so the next command gets the late reply. `Session.php` sent `CLIENT ID` first, and took an integer for proof that
the connection was in step. But a write replies with an integer too. After other code had timed out on a write and then on a read, both late replies had the expected types, and a read
of row `b` returned the value of row `a`.

| Option | Result |
| --- | --- |
| Compare the id with an earlier one | phpredis reconnects silently, and a position can equal the id. |
| Close the connection for each session | It gives up persistent connections, and phpredis keeps a socket on which `AUTH` has timed out. |
| **`ECHO` of 64 random bits** | Chosen. It replaces `CLIENT ID`, so it costs no further round trip. |

The test showed a second case. If the late reply was an error with a position, such as `EXISTS`, the session threw it as the answer to its own request and kept the connection. It now counts as a late reply too.

`test_read_after_two_late_replies_returns_its_own_row` fails in both cases with the previous `Session.php`.
