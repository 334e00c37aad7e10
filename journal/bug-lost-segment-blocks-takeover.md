# A lost segment of an unpublished checkpoint stopped every takeover

**Found by** an independent tester (a model) who reviewed the [listing of the log](bug-partly-collected-log-passes-check.md) in the check of the root.

**Symptom.** The store lost a segment, and the primary died between the manifest that included it and the root. A follower that had applied the segment claimed the next
term, and then refused the root without end.

**Cause.** That state equals an outdated root whose log was collected. Before the listing, only the loss of the last segment had this effect.

**Fix.** A candidate that has applied the missing segment publishes that checkpoint, as it does after a [lost pack](bug-lost-pack-blocks-takeover.md) and with the same
three exceptions. That is right in both cases.

**Rejected.** Skipping the segments that the candidate has applied: if the root is outdated, DELETEs of its packs may be in flight, and the new primary would collect
the only stored copy of those writes.

**Cost.** In this state, the failover takes a second term.

**Open.** A starting node still refuses that root. A node that starts between the PUTs of a healthy primary's manifest and root waits for the listing, even if the root
changes meanwhile. Polling the root beside the listing would end that wait, and has not been tried.

**Tests.** The tests of a lost segment and of stalled listings in `tests/faults/test_root_check_of_later_manifest.py`. The latter is expected to fail.
