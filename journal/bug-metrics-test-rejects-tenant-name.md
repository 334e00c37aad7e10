# A test took a tenant's name in the metrics for a table's

**Found by** a run of `test_metrics_follow_the_activity` with ThreadSanitizer on a busy machine.

**Symptom.** `/metrics` had the label `tenant="secret-table"`, where the test expects no table name.

**Cause.** The test was wrong. The metrics [name the busiest tenants](../docs/tenants.md), and a table without a colon is its own tenant. Fast runs ended before the tenant was listed.

**Fix.** The table is `shop:secret-table`. The test waits until the tenant `shop` is listed, and then makes the same assertion.
