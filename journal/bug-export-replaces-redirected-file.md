# `export --output /dev/stdout >> FILE` deleted the earlier content of `FILE`

**Found by** an independent tester (a model) of the tools.

**Symptom.** Two such exports exited with 0, and the file had only the second.

**Cause.** The export resolved the symbolic link to `FILE`, and renamed a new file onto it.

**Fix.** A path that leads through `/proc/self/fd` is that descriptor, like `-`.

**Test.** `test_an_export_to_a_named_descriptor_appends_to_its_file` in `tests/faults/test_transfer_completeness.py`.
