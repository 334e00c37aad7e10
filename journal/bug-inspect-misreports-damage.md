# `fstore inspect` misreported damage and tables

**Found by** two independent testers (models) of the tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `--verify` named an intact seal for the damaged segment after it, and omitted further ones. | It derived the name from the last replayed segment, and stopped there. | After a failure it reads slot by slot, and replays again from the next intact segment, for up to 1,000 damaged ones between two kept checkpoints. |
| `--tables`, `--checkpoints` and `--diff` exited with 3 after a pause. | They took any missing object for damage. | They read the root again, and start over if it no longer retains the checkpoint. |
| A missing shard of an older catalog could go unnoticed. | Shards were counted in a listing. | The highest listed index gives the count, and the root is read again afterwards. |
| `--verify` exited with 0 although a pack of the history was lost. | A pack that left the catalog during the run counted as collected, and as checked for the history. | The history skips only the packs that were read or reported. |
| On MinIO, `--verify` exited with 1 at the first damaged pack. | MinIO answers with 503 or closes the connection, which was taken for an outage. | It is damage if it persists, [even for short ranges](bug-verification-reports-interrupted-transfers.md), while the store rejects a range after that object's end. Comparing with a GET of the root was tried first, and would have called a throttled `packs/` damaged. |
| On a recovered copy, `--tables --checkpoint` and `--diff` omitted the copied tables. | They built on an empty checkpoint 0, but a copy's first manifest is empty. | A copy has no checkpoint 0. |

No object records the shard count of a catalog that is neither the root's nor kept by the history. After the loss of its last shard,
`--tables --checkpoint` listed 16,384 of 17,000 tables. All shards but the last are full, so these reports now use such a catalog only if its last
listed shard is not full. That costs one GET for each, and ignores an intact one with an exact multiple of 16,384 entries. Nothing else reads such a catalog.
`--verify` [reports that loss](bug-verification-misses-last-shard.md) from stored format 4 on.

**Tests.** `test_verification_*`, `test_a_collected_manifest_*` and `test_no_checkpoint_of_a_recovered_copy_*` in
`tests/faults/test_tool_reports.py`.
