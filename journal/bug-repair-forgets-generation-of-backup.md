# A repair of the root forgot the generation that its backup names

**Found by** an independent tester (a model) of the operator's tools.

**Symptoms.** Each followed a damaged root.

1. One member was down with an intact disk, and the other had an empty disk. The repair printed `loss: none` and closed the generation, so the next primary ignored an acknowledged write.
2. A log node had crashed, and no write had followed. The repair named the replaced generation, which only that log node still had. No primary started.
3. A segment was damaged too. The repair discarded it and all later writes, although all log nodes had it.

**Cause.** The repair ignored the backup's generation, and took the last one that had batches on a log node that answered. So an empty disk counted as proof that there was no write.

**Fix.** It keeps the backup's generation and its members, unless a log node has batches of a later one, or a later primary has taken a checkpoint. A member without that generation counts like one that does
not answer. Segments are rebuilt from that generation whether or not the root is intact.

**Cost.** If the newest backup was refused or lost too, the generation in the older one is erased, and no write has followed, the plan reports a possible loss that cannot be ruled out.

**Limit.** Segments are not rebuilt from a generation that no readable root names. The plan reports their loss.

**Tests.** `test_member_with_an_empty_disk_does_not_prove_that_no_write_is_lost`, `test_repair_does_not_name_a_replaced_generation_that_a_returned_log_node_has` and
`test_repair_of_the_root_rebuilds_a_damaged_segment`.
