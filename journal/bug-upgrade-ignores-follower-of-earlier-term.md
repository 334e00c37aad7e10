# `fstore upgrade` ignored a follower that was paused before a switchover

**Found by** an independent tester (a model) of earlier fixes.

**Symptom.** After `PROMOTE`, the format was raised although `fstore status` listed a paused follower of 0.3.0.

**Cause.** The [earlier fix](bug-upgrade-ignores-paused-follower.md) covered only the followers that the current primary lists. A silent node from the object `nodes` was skipped.

**Fix.** Every probed node of unknown version must answer or refuse the connection. The command also refuses if `nodes` stays unreadable for `--timeout`.

**Cost.** `nodes` has no versions, so a silent node of this version blocks the command too. The entry of a node that never returns expires after 5 minutes under one primary. No test waits for that.

**Tests.** `test_upgrade_refuses_while_a_follower_of_an_earlier_term_is_paused` and `test_upgrade_refuses_while_the_list_of_nodes_is_unreadable`.
