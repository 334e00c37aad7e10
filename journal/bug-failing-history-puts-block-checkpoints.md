# Failing PUTs under `history/` block the checkpoints after an import

**Found by** an independent tester (a model), as a lead.

**Symptom.** While the store answers 503 for the PUTs of the lists of held packs, no checkpoint is published after an import's commit. The next write was still acknowledged.
If all PUTs under `history/` fail, checkpoints without an import continue, and no import opens.

**Cause.** A checkpoint that commits an import must join the history in the root that publishes it, and that root names the list. By the code, the same holds for the
first checkpoint after a full store has deleted all kept ones.

**Open.** Publishing it without keeping it was rejected: the import's packs could be released before any kept checkpoint has them, and the next primary would
delete them like those of an aborted import. That trades an outage for lost history.

**Test.** `test_checkpoints_continue_while_puts_of_the_history_fail`. The case with an import is an expected failure.
