# A users file that changed continually was never reloaded

**Found by** an independent tester (a model) of the clients and of access control.

**Symptom.** While a script ran `fstore user set` at least every 250 ms, a deleted user could still log in and write, and new users got `WRONGPASS`.

**Cause.** A node loaded a version only after two polls had seen it, so that it would not read a file that is being written in place. That also applied to renamed files.

**Fix.** A version is also loaded if the pending one has been replaced by another file. The node keeps the pending file open, because file systems reuse inode numbers at once.
Certificates and the tenants file use the same code, in nodes and routers.

**Review.** An independent tester (a model) showed that a file which is deleted and slowly written again, several times a second, was then loaded in part. The replaced file
must now have kept its size.

**The remaining case.** Such a writer was still read in part if the previous poll had seen a complete version, because the node then read the path again. It now reads the file that it has kept open, and
uses the text only if that file's size and time are unchanged after the read. A continually replaced file is thus loaded one version late. Certificates are still read by path; a truncated one is invalid.
A writer that pauses for 250 ms inside a file cannot be told from one that has finished. The test is `test_a_partial_users_file_that_follows_a_complete_one_is_not_loaded`.

**Rejected.** Loading after a fixed number of polls, which would read half of a file that is written slowly in place.

**Test.** `test_a_users_file_that_is_replaced_continually_is_reloaded` in `tests/integration/test_security_reload.py`.
