# An export that was blocked on a pipe ignored the first SIGTERM

**Found by** an independent tester (a model) of the export, as a lead.

**Cause.** The signal handler only sets a flag, and `write` is restarted. So were `open` of a FIFO in both tools, and the import's `read` after an interrupted `poll`.

**Fix.** They open a FIFO without blocking, and wait in `File::wait_for_events`, which checks the flag.

**Cost.** One `poll` for each 4 KiB that an export writes to a pipe.

**Tests.** `test_one_signal_ends_*` in `tests/faults/test_transfer_completeness.py`.
