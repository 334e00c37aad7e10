# A standby kept purged packs

**Found by** independent testers (models) of the standby and of earlier leads.

**Symptoms.** A purged pack stayed in the standby after a restart of the copier, or after a late PUT, for as long as the source wrote no rows. A copier whose steps each spanned more
checkpoints than the source retains deleted nothing at all.

**Cause.** Its collector took only the packs below the highest live one for garbage. It was also replaced after each step with a full catalog, and the new one waited a whole `--retention`.

**Fix.** A copier stores only the packs of published checkpoints. So a pack that a listing has shown is garbage if a checkpoint that was read from the source *after* that listing lacks it.
That replaces the bound. The collector now survives a full catalog, and gets the difference. After a change of term, a resynchronization or an error, the next one inherits the due times,
but decides for itself what is garbage.

**Limit.** A new process waits one `--retention` again.

**Tests.** `test_copier_deletes_a_released_pack_above_all_live_ones` and `test_copier_deletes_garbage_while_each_step_needs_a_full_catalog`.
