# The Python client

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Which layer of redis-py | `Redis` with its pool, or bare `Connection` objects | `Connection`. `Redis` decides by itself when to send a command again, differently in 4.3 and 7.4, and hides whether a failure came before or after the send. A `Connection` still reconnects silently on its next send, which would continue a snapshot at a newer position, so a wrapper forbids that. |
| Finding the primary | Send the write and follow `READONLY`, or ask with `INFO` | `INFO`. A write sent to a paused follower would be indeterminate for no reason. `READONLY` restarts the search. |
| Node health | A monitor thread, or checks within requests | Within requests, which needs nothing special after a fork. The cost is that one request in each backoff period waits for a node that drops packets. The period is ten times the time lost, up to 30 s. |
| When a refusal counts against a node | At once, or after another node has served the read | The latter. Every node refuses a forged token, and one user's cookie must not move everyone's reads to the primary. |
| A session without a position | `AFTER 0`, or no option | No option, so a new process keeps the first-read barrier that stock clients get. |
| Idle connections that a restarted node has closed | Check before each request, or before writes only | Writes only. A read is repeated at no risk, while a write would be reported as indeterminate. |

A page of 1,000 rows exceeds the 64 MiB reply limit once values average 64 KiB, so iteration halves its page size on that
error.

Five defects were planted to check the tests: no `AFTER`, no fork check, repeating an indeterminate write, no check for
closed connections, and ignoring the position of an error. Each failed a test.

## Overhead

`bench/time_python_client.py`, three alternating rounds on a busy shared machine. Wall time varied twofold between
rounds, so these are the client's CPU microseconds per call.

| Call | redis-py 4.3.4 | Client on it | redis-py 7.4.0 with hiredis | Client on it |
| --- | --- | --- | --- | --- |
| Get | 106 to 124 | 112 to 125 | 103 to 122 | 84 to 97 |
| Get of 10 keys | 117 to 144 | 141 to 143 | 120 to 139 | 103 to 121 |
| Scan of 20 rows | 168 to 209 | 173 to 185 | 110 to 132 | 99 to 105 |
| Scan of 10,000 rows | 43,200 to 45,900 | 45,300 to 50,600 | 5,200 to 6,800 | 9,400 to 11,000 |
| Put | 196 to 243 | 203 to 211 | 182 to 244 | 142 to 194 |

Routing costs about what bypassing redis-py's pool saves. The remaining gap is on large scans: about 0.4 µs per row,
where the client builds a named tuple and bare redis-py returns a flat list.
