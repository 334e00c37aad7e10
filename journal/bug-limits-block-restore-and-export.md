# Limits blocked a restore or a backup

**Found by** an independent tester (a model), as leads.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One tenant at `stored-bytes` made `restore --replace` fail, of the whole database too. | The limit counted the tables that the restore drops. | A tenant whose prefix is replaced counts as empty, as it would after a drop. | `test_a_tenant_at_its_stored_bytes_limit_does_not_block_a_restore` in `tests/faults/test_tool_reports.py` |
| 16,384 imports within an hour refused all exports and copies. | Committed imports keep their leases, as a record of the outcome. | They do not count when an export begins. They still limit imports and restores, which bounds the catalog; a shorter `--lease` frees them sooner. | `lease_request_test.cc` |
