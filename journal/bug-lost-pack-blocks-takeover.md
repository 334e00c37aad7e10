# A lost pack stopped every start and takeover

**Found by** a model, in a review of the [check for an outdated root](bug-late-root-update-rolls-back.md).

**Symptom.** The store lost a pack, and the primary died between the manifest that released it and the root. No node started or took over again.

**Cause.** That state equals one in which the manifest was published, the pack collected and the root rolled back. Continuing from the root would then delete the only
packs with those rows, so the check refused both.

**Fix.** One action is right in both cases. A manifest is sent after its packs and its log are stored, so the candidate publishes it, in a further term, and an ordinary takeover
follows. That also recovers rows that the dead primary had merged from its cache. Followers start, since the log is intact.

**Rejected.** Ignoring the packs of dropped tables needs a walk of the trees, and leaves out the usual case, a run that was merged from memory.

**Cost.** A candidate seals the log only after the check, instead of beside it. In this state, the failover takes a second term.

**Open.** The candidate still refuses in three cases. If the manifest's term is sealed, a later primary may have sent DELETEs for its packs, which can arrive after any probe.
If one of those packs is missing, neither checkpoint is complete. If the manifest commits an import, the history would have to keep it, which only a running primary does.

**Test.** `tests/faults/test_lost_pack_blocks_takeover.py`. Its last test, of the first open case, is expected to fail.
