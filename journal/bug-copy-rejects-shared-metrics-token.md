# fstore copy rejected a configuration file that it shared with the nodes

**Found by** an independent tester (a model) of upgrades.

**Symptom.** With `metrics-token-file` above the first section, every `fstore copy` of 0.5.0 exited with `--metrics-token-file requires --metrics-listen`, so backups stopped after the upgrade.

**Cause.** The command had gained the monitoring options for `--follow`, and the token's option required the listener's, also for a value from a shared key or a variable.

**Fix.** The requirement is removed. A program without a listener has nothing to protect.

**Test.** `test_tool_without_a_listener_accepts_a_shared_metrics_token_file` in `tests/integration/test_configuration.py`.
