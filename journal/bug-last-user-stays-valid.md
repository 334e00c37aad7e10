# The last user stayed valid after `fstore user delete`

**Found by** an independent tester (a model), in the code.

**Symptom.** `fstore user delete` of a file's only user exited with 0, but running nodes keep their previous users if the file has none.

**Cause.** Nodes reject such a file, since it may be a truncated one. The tool wrote it regardless.

**Fix.** The tool refuses, under the lock of the edit, and leaves the file unchanged. The error names the alternatives: add another user first, or replace the password.

**Rejected.** Loading the empty file, which would let an editor that truncates in place end all logins.

**Cost.** A script that replaces the only user by deleting it first now fails. `fstore user set` replaces it in one step.

**Test.** `test_user_command_refuses_to_delete_the_last_user` in `tests/integration/test_access_control.py`.
