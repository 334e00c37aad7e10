# A late marker vouched for an outdated root

**Found by** an independent tester (a model) who followed up open leads.

**Symptom.** After a late PUT of the backup marker, a full store, a late update of the root and a damaged manifest, a primary started without an acknowledged table.

**Cause.** The marker has one name, so a late PUT undoes its deletion. With the marker, an unreadable later manifest passed as an unpublished one.

**Fix.** It passes only if the segment after the root's checkpoint still exists, which a collector deletes first. An undeliverable one also passes if the marker is no newer than that checkpoint's page list.

**Wrong guesses.** The segment alone seemed enough, but a purge's checkpoint has none, and a test then blocked a healthy database. The times then seemed enough, but the page store dates a late PUT by its arrival.

**Rejected.** A PUT that expires: it depends on clocks and on presigned requests.

**Cost.** Two or three GETs, if a later manifest is unreadable. If the store loses or damages the unpublished manifest of a checkpoint without a segment, and no write has followed, a start needs `fstore repair`.

**Test.** `test_late_backup_marker_does_not_vouch_for_an_outdated_root` in `tests/faults/test_ignored_conditions.py`.
`test_primary_starts_despite_a_damaged_unpublished_manifest_without_a_segment` shows the cost, as an expected failure.
