# The router differed from a node for a large transaction and after a reload of the users

**Found by** an independent tester (a model) of the clients and the router.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A valid transaction of 1,048,576 `ROW.INCRBY` got `ERR` | The router limited the encoded size to 128 MiB, which allows only 64 bytes of framing per operation | The limit follows from the largest framing, 112 bytes, and is 176 MiB | `test_transaction_with_more_framing_than_arguments_commits` |
| In a snapshot, reads got `NOAUTH` after each successful `AUTH` | The password was stored with a new salt. The snapshot's connection was logged out, and the router kept it because the credentials were unchanged | A `NOAUTH` that predates the client's login becomes `EXPIRED`, as after a login with another password | `test_new_login_inside_a_snapshot_ends_noauth` |

**Cost.** An open transaction can hold 48 MiB more in the router.

**Open.** A change of rights aborts a routed `MULTI` only if the new rights forbid one of its commands. The router has no users file, and sends the transaction whole at `EXEC`, so no
node has it open during the change. The primary checks every command against the new rights, and the outcome is that of a transaction that began after the change. A fix needs a version
of the rights in the protocol, and was not attempted. `test_change_of_rights_aborts_an_open_transaction` has both cases; the one whose rights still suffice is expected to fail.
