# Connections without a login kept users out

**Found by** the manual, which listed it as unprotected.

**Symptom.** With `--max-clients` silent connections, no user, router or follower could connect.

**Cause.** Such a connection kept its slot until `--auth-timeout`, and could then be opened again.

**Fix.** At the limit, a new connection ends the oldest one that has not finished its TLS handshake, or then its login, within 500 ms.

**Other guards.** Stalled handshakes already give way (`test_stalled_handshakes_do_not_keep_clients_out`). Wrong passwords still fill the scrypt
queue. That refuses only the first login with a chosen password after a start, as the expected failure
`test_wrong_passwords_do_not_block_a_first_login` shows. Guessing is not slowed.

**Cost.** A lock for each new connection that needs a login.

**Test.** `test_anonymous_connections_give_way_at_max_clients`.
