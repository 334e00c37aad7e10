# Open: concurrent reads all pass the limit `read-bytes`

**Found by** an independent tester (a model) of the core.

**Symptom.** Sixteen scans of 4 MB on sixteen connections all succeeded with `read-bytes=100KiB`. In sequence, only one does.

**Cause.** A read is admitted when it starts, and charged when its reply is complete. The whole excess delays the tenant's later reads, so the average rate holds.

**Not fixed.** A second check before the reply was rejected without a trial: it would discard finished work, and a tenant's fast reads would starve its slow ones.

**Test.** `test_only_one_concurrent_scan_passes_read_bytes`, expected to fail.
