# A range past an object's end made an upgraded disk cache count as damaged

**Found by** independent testers (models) of failover and of the tools.

**Symptom.** After an upgrade from 0.2.0, a joining member made a node discard and download its whole disk cache.

**Cause.** A pack without a trailer is verified against its directory, which was read with a range past the end. The S3 client called the
shorter reply corrupt, and the scrubber blamed the disk. The mock store accepted that range.

**Fix.** Such a request sets `allows_short_range`. The mock rejects it otherwise, like the client. An unreadable directory no longer counts
against the disk's copy.

**Test.** `PackTrailerTest.CopyWithoutATrailer*` fails on the corrected mock without the fix.
`StoreContractTest.*` runs on the mock, the page store and, through `tests/faults/test_store_contract.py`, MinIO.
