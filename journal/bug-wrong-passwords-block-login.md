# Wrong passwords blocked a first login, and guessing was not slowed

**Found by** the manual, which listed both as unprotected.

**Symptom.** With 199 wrong passwords for another user, a right chosen password got `UNAVAILABLE`. A remembered password was accepted at once, so a guesser
did not have to wait for the hash of a wrong one.

**Cause.** One FIFO queue of 128 hashes, and a check of remembered passwords before it.

**Fix.** Client hosts take turns, and so do the names of each host. A full queue refuses the newest attempt of the most frequent name of the most frequent host.
While a host sends over 10 distinct passwords a second for one name, after a burst of 20, its attempts with that name wait 1 s before any check. Generated passwords never wait.

**Cost.** A user with a chosen password waits 1 s for each login while it is being guessed from the same host, which behind a router is any client.

**Open.** A flood with many names from the user's own host or router still fills the queue. Preferring the names that exist would reveal them by the delay.
No other order helps: the user's attempt differs from the others only in that its name exists and its password is right, and a cheaper test of the password than scrypt would also serve
whoever steals the users file. A flood can also name only users that exist. Among n such attempts the user therefore waits for n/2 hashes on average, so a longer queue only turns the refusal into a delay
that the flood chooses. One shared hash for all unknown names would reveal, by its duration, how many names of a batch exist.
A guesser gets one guess a second for each connection. A bound that is independent of the connections would keep out a user whose password is remembered.

**Tests.** `test_wrong_passwords_do_not_block_a_first_login`, of which the case of many names from one host is expected to fail, and
`GuessingDelaysOnlyTheChosenPasswordsOfThatHostAndName`. A full queue now admits another name, so the check that it treats known and unknown names alike moved to
`FullQueueRefusesKnownAndUnknownNamesAlike`.

**Behind a router.** All clients of a router counted as one host, so a flood from any of them blocked all others. The router now sends the client's address before each `AUTH`. The node
believes it only from a user with the `monitor` or `replicate` right, or a guesser could choose a new host for each guess. Test: `test_wrong_passwords_of_another_host_do_not_block_a_first_login`.
