# The router overwrote TOKEN

**Found by.** An independent tester (a model) of the router.

**Symptom.** On a restored copy, `AFTER 1 TOKEN 4` got nil instead of `DIVERGED`.

**Cause.** The router set `TOKEN` to the client's `AFTER` without looking at it.

**Fix.** It keeps the client's own.

**Cost.** None.

**Test.** `KeepsTheTokenOptionOfTheClient`.
