# The router kept large passwords outside its memory bound

**Found by.** An independent tester (a model) of the router.

**Symptom.** 200 logins with 8 MiB each took a router without users to 2 GiB.

**Cause.** The pool kept each encoded `AUTH` as a key for up to a minute.

**Fix.** Names and passwords are cut to one byte beyond their limits, which changes no node's verdict. Unused keys are erased
after 100 ms.

**Cost.** None.

**Test.** `test_large_passwords_are_not_kept`.
