# The router exceeded three time bounds for writes

Found by independent testers (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| With a full overlay, each write of a pipeline waited for a `--write-timeout` of its own. | The router recognized a timeout by the words `UNAVAILABLE timeout`, which several refusals lack. | Any `UNAVAILABLE` or `INDETERMINATE` after half of that timeout counts, except for a tenant's limit or a change of role. |
| A router that reached only the former primary held each write for 10 s, without end. | A switchover counted as pending for as long as the former primary answered. | It is pending for at most 10 s. |
| After connections were dropped silently, new writes went to the dead links for 3 s more, and became indeterminate. | A link's timeout restarts while its node is silent, so that a paused node's late replies still arrive. | A link without a byte for 3 s gets no new stream, and another is opened. Closing it sooner would lose those replies. |

**Tests.** tests/faults/test_router_write_timeouts.py, and `SwitchoverExtendsTheWaitOfWritesOnlyForItsFirstSeconds` in tests/router/session/write_test.cc.
