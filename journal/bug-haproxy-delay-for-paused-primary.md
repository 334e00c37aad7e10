# The manual understated when HAProxy closes a paused primary's connections

**Found by** an independent tester (a model).

**Symptom.** The write port closed them 2.9 s after the failover, where the manual said about a second.

**Cause.** That figure holds for a node that answers its checks or refuses the connection. For a paused one, each of two checks takes `timeout check` (2 s) after the interval
of 0.5 s. In three runs, the connection was closed 4.8, 5.0 and 4.8 s after the pause.

**Fix.** The manual has both figures. The example is unchanged: with a shorter `timeout check`, a pause that causes no failover would close all connections, and make their writes indeterminate.

**Test.** `test_write_port_closes_the_connections_to_a_paused_primary_after_two_check_timeouts` in `tests/clients/test_haproxy.py` checks the figure.
