# One false 404 let an outdated root pass its check

**Found by** an independent tester (a model) who reviewed an [earlier fix](bug-failed-read-passes-outdated-root.md).

**Symptom.** A node that refused an outdated root accepted it after one false 404 for the later manifest, and answered without acknowledged writes.

**Cause.** The check counted that response as the loss of the manifest, although it had just listed it.

**Fix.** After a 404, it reads the manifest, or the root's catalog, up to three times. A manifest is then lost only if a new listing lacks it. Otherwise it counts as
undeliverable: the root passes only if the store has its first segment and all its packs.

**Cost.** A lost manifest takes two more GETs and one more listing.

**Open.** An unpublished manifest that is listed but undeliverable blocks every start and takeover if no segment follows the root's checkpoint, as after `fstore purge`.
That state equals an outdated root whose whole log was collected, so accepting it could lose writes.

Since a [later fix](bug-undeliverable-manifest-passes-outdated-root.md), an undeliverable manifest always fails the check.

**Tests.** The tests of a 404 and of an undeliverable manifest in `tests/faults/test_root_check_of_later_manifest.py`. The latter is expected to fail.
