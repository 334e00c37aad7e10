# A follower read backward after a repair had truncated the log

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A follower retried a damaged segment, and a repair ended the log before it. The follower loaded the repair's checkpoint, which preceded its own position, and served 20 rows, then 0, 1, 2 and so on.

**Cause.** Such a repair gives an earlier position a sequence above all used ones, and `Engine::restart_from_checkpoint` compared only sequences. After a failed read, `LogTailer::catch_up` requested that restart
without checking the new root for divergence.

**Fix.** The engine refuses a restart at a lower position, under its writer lock. `catch_up` checks each root that it reads after a failure, so the follower exits, as an idle one already did.

**Cost.** That follower needs a restart, which [the procedure](../docs/repair.md) includes.

**Test.** `test_follower_does_not_load_a_repair_checkpoint_below_its_position`.
