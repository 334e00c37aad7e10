# Stored format 4 accepted the tokens of lost writes

**Found by** an independent tester (a model), before format 5 existed. It stayed open as an expected failure.

**Symptom.** After a rollback of the store, or on a duplicate with the same name, a read with the token of a missing write was served.

**Cause.** Format 4 has no gap at the start of a term, so a later write reuses the position. Nodes of 0.4.0 cannot read a gap, so it could not be added while they had to run beside newer ones.

**Fix.** Format 4 is no longer written. A candidate migrates it in its claim, like formats 1 to 3, and so its first record follows a gap. The migration keeps the root's location, by which it recognizes a duplicate.
`fstore upgrade` still raises format 4 under a primary of 0.5.0.

**Cost.** Nodes of 0.4.0 exit at the first takeover by this version, and `--create-format 4` is refused. The simulation and the audit of the cache tiers no longer raise the format under load; the upgrade tests do.

**Test.** `test_router_that_runs_through_a_rollback_refuses_only_the_lost_token[4]` in `tests/integration/test_duplicated_prefix.py`.
