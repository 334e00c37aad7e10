# `fstore export >&-` and `fstore import <&-` hung

**Found by** an independent tester (a model) who reviewed the changes since 0.3.0.

**Symptom.** The tools never exited.

**Cause.** An internal descriptor took the number of the closed stream, and the tool polled it.

**Fix.** At its start, the program opens `/dev/null` for each closed standard stream, in the opposite direction, so that any use fails with `EBADF`.

**Cost.** None.

**Test.** `test_a_closed_standard_stream_fails_the_transfer`.
