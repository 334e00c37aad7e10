# Runs of `fstore copy` damaged a complete backup, or could not update it

**Found by** independent testers (models) of the backup tools. The first case was known from [the design](copy.md). The tests are in
`tests/faults/test_overlapping_copies.py`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A suspended run deleted a pack that a later, complete run had kept | After a run had gone back to an earlier state, the next one needed a name that it was deleting | The claim records the copied state. A pack never returns to the source's catalog, so runs that go forward never need a deleted name. Any other run takes a new key namespace | `test_late_deletions_of_a_run_that_went_back_*` |
| Two overlapping runs succeeded, and the earlier one rolled the backup back | A run chose its position before its claim, and compared it with nothing | Without `--position` or `--at`, it fails if the root or the claim in `--to` is ahead | `test_overtaken_run_*` |
| A source that had lost log segments rolled a good backup back | The same | The same. The log is replayed before the claim, so the position is known by then | `test_source_that_lost_the_end_of_its_log_*` |
| A run deleted a recovered database whose root was lost | A claim without a root counted as an unfinished copy | A log object, or a pack or checkpoint of a primary of the copy, makes the run fail | `test_run_spares_a_started_copy_*` |
| After one run had filled `--to`, all later ones failed | Its packs were deleted only after the next success | They are deleted first. The run rewrites the previous root before that, so that a late root of the failed run cannot name them | `test_run_frees_the_space_*` |
| On MinIO, one damaged object failed every run | MinIO reports damage as it reports an overload | An object counts as damaged if it stays unreadable while the claim is readable | `test_run_replaces_an_object_*` |
| A damaged claim failed every run | It was refused even if the root proved whose copy this is | It is replaced conditionally | `test_run_replaces_a_damaged_claim` |
| A copy of a backup could not be repeated | Each run gives the backup a new id | A copy without writes is identified by the database that committed its state | `test_copy_of_a_backup_*` |

**Rejected.** Recording the pending deletions in the claim, and refusing until they are done: a killed run looks like a suspended one, and would block all later runs.

**Cost.** A run that goes back copies every pack again. A store that refuses even the small PUTs of the claim and the root still needs space from an
operator.
