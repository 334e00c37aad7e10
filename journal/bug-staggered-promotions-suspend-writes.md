# Two staggered `PROMOTE`s suspended writes for 3 s

**Found by** the project's own fault runs, in 1 of 79 tries.

**Symptom.** The new primary refused writes for 3 s, and no takeover followed.

**Cause.** The second candidate sent its request to the first, which had become the primary meanwhile, and then failed its outdated claim.

**Fix.** A candidate stops requesting when the term changes.

**Test.** `TwoCandidateSwitchoverTest.*`.
