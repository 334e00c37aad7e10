# A diagnosis promised no loss although only a lagging log node answered

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With a damaged segment, two log nodes down and a lagging third, the diagnosis printed "loss: none in this step". `--apply --accept-data-loss` then truncated the log.

**Cause.** Reading a batch seals the log node, so a diagnosis relies on the reported index ranges. It took any batches of one member for the whole segment.

**Fix.** Unless a quorum of members answers with the generation, the diagnosis names the last position that is certain to survive. With a quorum, the segment can still be incomplete after lost disks or a switch
without a quorum. Only `--apply` can see that, so the line states that condition, and `--apply` stops there without `--accept-data-loss`, as before.

**Test.** `test_diagnosis_names_the_possible_loss_if_only_a_lagging_log_node_answers`.
