# An undeliverable manifest let an outdated root pass its check

**Found by** a model that read the code, and reproduced by another one.

**Symptom.** The DELETE of the first segment after a root's checkpoint failed, later segments were collected, and the store rolled the root back. With the later manifest
undeliverable, a primary started without an acknowledged table.

**Cause.** Without the manifest, [the check](bug-failed-read-passes-outdated-root.md) probed only the first segment and the packs.

**Fix.** A listed manifest that the store does not deliver always fails the check, which is repeated.

**Rejected.** Searching the log for a gap: a log whose end was collected has none. It equals the log of an unpublished checkpoint, apart from that manifest's body.

**Cost.** An undeliverable unpublished manifest blocks every start and takeover until it is readable or deleted. Each published manifest of the catalog blocks them too.

**Limit.** If that manifest is deleted or its stored bytes are damaged, and no backup of the root exists, the root still passes.

**Tests.** `test_undeliverable_manifest_does_not_hide_the_collected_end_of_the_log`. `test_takeover_completes_once_an_undeliverable_unpublished_manifest_is_readable_or_deleted`
replaces a test that required the takeover during the fault. `test_undeliverable_object_of_an_unpublished_checkpoint_does_not_block_a_takeover[manifest]` is now expected to fail.
