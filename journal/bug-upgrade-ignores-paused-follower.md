# `fstore upgrade` ignored a paused follower, and failed at a takeover

**Found by** an independent tester (a model) of the operator's tools; the second case by the cache audit.

**How it showed.** The format was raised although the primary listed a paused follower of 0.2.0, and `--node` named it. The follower exited when it resumed.
If the primary changed during the command, it exited with 1.

**Cause.** Only connected followers and answering nodes were checked. The check and the update were tried once.

**Fix.** A listed follower counts unless its address refuses the connection, and a silent `--node` is an error. After a takeover the command checks the
members again, until `--timeout`. It gives the followers a second to connect to the new primary.

**Cost.** An old follower whose machine is off delays the upgrade for as long as the primary lists it. Without a primary, the command fails only after `--timeout`.

**Tests.** `test_upgrade_refuses_while_an_old_follower_is_paused` and `test_upgrade_survives_a_takeover`.
