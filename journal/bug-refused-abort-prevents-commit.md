# A refused `import --abort` made the import uncommittable

**Found by** an independent tester (a model), as a lead.

**Symptom.** After a failed `--commit`, `--abort` exited with 1 on a full store. With space again, `--commit` got `CONFLICT`, although all packs were there.

**Cause.** The [revocation](bug-import-abort-needs-space.md) deletes the open marker, and only then finds the commit marker that defeats it.

**Fix.** The tool first looks for a commit marker, and deletes nothing if there is one. An abort that fails halfway, or races with a commit, can
still have taken effect, like any write without a reply.

**Cost.** One more listing.

**Test.** `test_refused_abort_leaves_the_import_committable` in `tests/integration/test_history_window.py`.
