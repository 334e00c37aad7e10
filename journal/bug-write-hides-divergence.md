# A session that first wrote to a restored copy never learned of its lost writes

**Found by** the project's own review, and reproduced by an independent tester (a model).

**Symptom.** A session wrote `paid`, the database was restored from an earlier copy, and after one more write the session read `placed`
without an error. The PHP example did so without the write.

**Cause.** Only reads carry the token. The write's position, which is of the copy, replaced it. `Session.php` caught `DIVERGED` and `BEHIND`
and lowered the position.

**Fix.** Until the database has answered a request with the token, both clients send a read with `AFTER` before a write. `Session.php`
throws `DIVERGED`, also if a read with `BARRIER` has a lower position than the token. `shop.php` tells the user before it drops the
position.

**Cost.** One round trip, without a request to the store, for a continued session that starts with a write.

**Test.** `test_session_cannot_write_on_a_copy_that_lacks_its_writes` in `tests/integration/test_python_client_sessions.py`, and
`test_position_that_a_copy_lacks_is_reported_by_the_example_and_raised_in_python` in `tests/clients/test_php.py`.
