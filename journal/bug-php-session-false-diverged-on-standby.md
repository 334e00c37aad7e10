# Session.php reported a false DIVERGED on a lagging standby

**Found by** an independent tester (a model) of earlier leads.

**Symptom.** A valid token of the source got `DIVERGED` from a standby's follower while the copier was paused, so the application dropped it.

**Cause.** The divergence was inferred from a read with `BARRIER`, which on a standby covers only the standby.

**Fix.** That read also has `LATEST`, which a standby refuses. The caller then gets the original `BEHIND`. The field `follows_standby` of `INFO` would not work through a router.

**Test.** `test_lagging_standby_reports_no_divergence` in `tests/clients/test_php.py`.
