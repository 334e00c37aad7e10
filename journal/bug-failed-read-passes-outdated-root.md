# Failed reads let an outdated root pass its check

**Found by** an independent tester (a model) who reviewed the [check](bug-late-root-update-rolls-back.md).

**Symptom.** A node that refused an outdated root accepted it during a burst of 503s, took over, and lost acknowledged writes.

**Cause.** The check counted every failed read of the later manifest as its loss, and every failed probe as proof that the object exists.

**Fix.** After a failed probe, a listing decides. A manifest is lost only if it is not found, or if its damage is stored. After any other error, the root passes only
if the store has its first segment and all its packs. Otherwise the check is repeated.

**Rejected.** Repeating the check after every error: one undeliverable object would block all takeovers. Remembering a refusal: the errors can precede it.

**Cost.** If the manifest of an unpublished checkpoint is undeliverable, and no segment follows the root's checkpoint or a pack is lost too, nodes wait until that
manifest is readable or deleted.

Since a [later fix](bug-undeliverable-manifest-passes-outdated-root.md), an undeliverable manifest always fails the check.

**Tests.** `test_failed_reads_do_not_end_the_refusal_of_an_outdated_root`, `test_undeliverable_object_of_an_unpublished_checkpoint_does_not_block_a_takeover`.
