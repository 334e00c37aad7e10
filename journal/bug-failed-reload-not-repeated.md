# A deleted user stayed valid after a failed reload

**Found by** an independent tester (a model) that followed up leads.

**Symptom.** After 1.5 s without free descriptors during `fstore user delete`, the user could still log in.

**Cause.** The file's version counted as loaded even if the load had failed.

**Fix.** A failed load of any watched file is repeated every second, and logged once.

**Cost.** An invalid file is parsed once a second, on a low-priority thread.

**Test.** `test_a_failed_reload_is_repeated`.
