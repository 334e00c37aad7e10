# `fstore copy`, `purge` and `upgrade` failed on replies that were damaged in transit

**Found by** an independent tester (a model) of earlier fixes.

**Symptom.** They exited with 1 if the GETs of packs, checkpoints or the root, respectively, were corrupt for 1.5 s.

**Cause.** These reads bypass `DatabaseClient`, which has the [earlier fix](bug-tools-give-up-on-corrupt-replies.md), and limited their attempts by count.

**Fix.** `retry_while_unavailable` takes the client's corruption timeout, for the required packs of a copy and the steps of a purge. `upgrade` retries for `--timeout`.

**Cost.** They report a damaged object after 10 s, or after a given timeout.

**The destination.** `copy` also read `root` and `copy` of `--to` only six times. A timeout does not fit there, since `kCorrupt` also identifies the placeholder root, and a claim to replace.
Before it fails, it now compares ranged reads with `is_damage_stored`, and retries for `--retry-timeout` if they differ.

**Tests.** `test_copy_purge_and_upgrade_retry_corrupt_replies`, and `test_copy_retries_corrupt_metadata_of_the_destination`.
