# Two tests of repairs raced with checkpoints

**Found by** a developer (a model), who ran the tests on real processes with random delays of up to 0.6 s before their requests, and with random pauses of the processes.

| Test | Cause | Fix |
| --- | --- | --- |
| `test_terms_are_not_reused_after_the_root_was_rolled_back` | A later term had time for a checkpoint. Without a backup of the root, the primary then rightly refuses to start. | No checkpoints |
| `test_repair_needs_consent_if_each_checkpoint_lacks_another_pack` | A checkpoint fell between the creation of the table and its rows. It needs no pack, so the repair lost nothing. | One transaction |

No assertion has changed.
