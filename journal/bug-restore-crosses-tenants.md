# `restore --prefix shop1 --replace` also rolled back `shop10`

**Cause.** A prefix matches bytes, and nothing compared it with the tenants' names. `--rename-prefix` and `IMPORT.COMMIT ... REPLACE PREFIX` had the same defect.

| Option | Result |
| --- | --- |
| Refuse if the matching tables have several tenants | Rejected: it passes when only `shop10` matches, and when `shop10` is created before the commit. |
| Append the separator | Rejected: it silently changes what an existing command selects. |
| Give the tool its own `--tenant-separator` and `--tenant-depth` | Rejected: with depth 2, `eu:shop1` passes if they are omitted. |
| Require a tenant's whole name and separator in the prefix | Chosen. The check does not depend on the tables, so it has no race. |

**Fix.** The primary refuses any other `PREFIX` without `MULTITENANT`. The tool reads the primary's rule from `INFO`, checks both prefixes before it copies, and
names the tenants. A primary of 0.4.0 reports no rule, so both prefixes must then end with a colon. An empty `--prefix` is refused too, since it can be an unset shell variable.

`--dry-run` takes no export lease, because a lease is a log record. It can therefore fail if its position leaves the history while it runs.

**Without `--replace`.** The first fix left such restores unchecked, because they destroy nothing. But `--prefix shop1` recreated the dropped tables of `shop10`, or copied
its rows to names that another tenant may read. So did `--rename-prefix shop1:old-` with a forgotten `--prefix`, for all tenants. Both are refused now. The tables of a past position
cannot change, so this check looks at them, and a command of 0.4.0 whose `shop1` matches only that tenant still works.

**Cost.** A database whose names have no separator needs `--multiple-tenants` for each replacement by prefix, and for each prefix that is not a whole name, because each table is a tenant.
With `--tenant-depth 0`, any prefix can contain further tenants, so it only has to end with the separator.

**Tests.** `tests/integration/test_restore_scope.py`.
