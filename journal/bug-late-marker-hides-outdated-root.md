# A late marker vouched for an outdated root

**Found by** an independent tester (a model) who followed up open leads.

**Symptom.** After a late PUT of the backup marker, a full store, a late update of the root and a damaged manifest, a primary started without an acknowledged table.

**Cause.** The marker has one name, so a late PUT undoes its deletion. With the marker, an unreadable later manifest passed as an unpublished one.

**Fix.** It passes only if the marker is no newer than that checkpoint's page list, by the store's modification times, or if the segment after the root's checkpoint still exists. A collector deletes the marker after it has published the checkpoint, and then the oldest segments.

**Wrong guess.** The segment alone seemed enough, but a purge's checkpoint has none, and a test then blocked a healthy database.

**Rejected.** A PUT that expires: it depends on clocks and on presigned requests.

**Cost.** Two or three GETs, if a later manifest is unreadable.

**Test.** `test_late_backup_marker_does_not_vouch_for_an_outdated_root` in `tests/faults/test_ignored_conditions.py`.
