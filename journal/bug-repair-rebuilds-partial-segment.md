# A repair replaced a damaged segment by a part of it

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** All log nodes hung, so the primary stored a batch that none had. It crashed, a follower served that write, and the segment was damaged. `fstore repair --apply` overwrote the segment with the
log nodes' part of it, and printed `nothing to repair`. The same tester saw a diagnosis promise to rebuild a segment that the log nodes had trimmed.

**Cause.** The repair had its own copy of the takeover's restoration, without the proof that the last slot is complete. Its diagnosis asked only whether the members had the batches after the root's
checkpoint, also for a segment before it.

**Fix.** Both use `GenerationSegmentReader` and `is_segment_complete`. For a repair, a damaged object of the same size is a proof too, so a flipped bit in the last segment needs no consent.
Without a proof, the part is stored only with `--accept-data-loss`, and not while a running follower has more. Ending the log before the segment was rejected, since the part has acknowledged writes.

A complete segment now needs only one member. If a reachable member has a batch and does not deliver it in time, the command fails instead of truncating the log.

**Cost.** A truncated last segment needs `--accept-data-loss`, even if the log nodes have all of it.

**Tests.** `test_part_of_a_segment_replaces_it_only_with_consent`, `test_last_segment_is_rebuilt_without_consent_if_its_size_shows_that_it_is_complete` and
`test_diagnosis_does_not_promise_a_segment_that_the_log_nodes_have_trimmed`.
