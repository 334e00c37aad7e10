# A repair of the root undid `history --keep` and `upgrade`

**Found by** a model, in a check of the [repair](bug-damaged-root-stops-writes.md).

**Symptom.** After a root was repaired or restored, the window or the stored format had its earlier value, so history expired early.

**Cause.** Until a primary had read the change, or had backed it up, only the root had it.

**Fix.** The tools store a backup of the changed root, in format 3 too, and succeed only if a later read of the root still has the change. Otherwise they repeat it.
A primary that repairs or restores its root takes a newer backup. A backup also counts as newer than a late claim of the same version. The tools first check the root,
since the backup of an outdated one could supersede the right one.

**Review.** An independent tester (a model) found that a repeated `fstore upgrade` succeeded without the backup that a failed run had left out, and that the
additional requests exceeded its timeout at 800 ms each. It now also stores the backup if the format is the newest, and so needs write access then too. The timeout
applies to the store check and to the update separately.

**Cost.** The tools need two listings and space for one more small object. A repair needs one more listing.

**Test.** The tests of the window and the format in `tests/faults/test_root_repair_limits.py`.
