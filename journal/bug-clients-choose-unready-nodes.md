# Clients chose nodes that were cache-only or not ready

**Found by.** An independent tester (a model) of the clients. The draining router was an untested lead.

**Symptom.** `SENTINEL REPLICAS` listed a `--cache-only` node, which refused every read. For a user without `monitor`, the Python client read from a draining follower.
It also kept writing to a draining router while another was ready.

**Cause.** The primary listed every subscriber. `ready` was no public field of `INFO`. The choice of a router for writes ignored it.

**Fix.** The list omits subscribers that request no log. Every user gets `ready`. A router that is not ready gets writes only as the last choice.

**Cost and limits.** A primary does not know whether its other followers are ready, and lists them all.

**Tests.** `test_cache_only_node_is_no_replica`, `test_info_shows_no_counts_without_the_monitor_right` and `test_writes_leave_a_draining_router`.
