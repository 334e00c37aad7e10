# One stalled DELETE failed `import --abort` on a full store

**Found by** an independent tester (a model) of the limit on the retries of a DELETE, which caused it.

**Symptom.** The command exited with 1, and left the import's packs.

**Cause.** A DELETE is repeated for 2 s, which is less than the time after which an attempt counts as stalled. The abort had no retry of its own.

**Fix.** The abort repeats its checks and deletions within `--retry-timeout`.

**Test.** `tests/faults/test_abort_with_stalled_delete.py`.
