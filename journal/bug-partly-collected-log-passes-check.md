# An outdated root passed its check if only a part of its log was collected

**Found by** an independent tester (a model) who reviewed the [check](bug-late-root-update-rolls-back.md), and a developer (a model) who followed that lead.

**Symptom.** After a late root update, a node took over at the first collected segment of a database of format 3, and the later acknowledged writes were lost.
In format 4, a node restored a backup of the root whose log it could not replay.

**Cause.** The check probed only the last segment of the newest manifest, which is the last one to be collected.

**Fix.** It lists the log from the root's checkpoint to that manifest's, and probes the first slot without a segment.

**Rejected.** Probing the first segment too: deletions are concurrent, so a killed collector can leave any subset.

**Cost.** One more listing of the log in a start, takeover or copy that finds a manifest after its root.

**Test.** `test_outdated_root_with_a_partly_collected_log_is_refused`.
