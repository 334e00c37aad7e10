# A users file that changed continually was never reloaded

**Found by** an independent tester (a model) of the clients and of access control.

**Symptom.** While a script ran `fstore user set` at least every 250 ms, a deleted user could still log in and write, and new users got `WRONGPASS`.

**Cause.** A node loaded a version only after two polls had seen it, so that it would not read a file that is being written in place. That also applied to renamed files.

**Fix.** A version is also loaded if the pending one has been replaced by another file. The node keeps the pending file open, because file systems reuse inode numbers at once.
Certificates and the tenants file use the same code, in nodes and routers.

**Review.** An independent tester (a model) showed that a file which is deleted and slowly written again, several times a second, was then loaded in part. The replaced file
must now have kept its size. Such a writer can still be read in part if the previous poll saw a complete version, which is why the manual asks for renaming.

**Rejected.** Loading after a fixed number of polls, which would read half of a file that is written slowly in place.

**Test.** `test_a_users_file_that_is_replaced_continually_is_reloaded` in `tests/integration/test_security_reload.py`.
