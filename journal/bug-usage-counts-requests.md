# Usage and limits measured requests instead of their effects

**Found by** three independent testers (models), of limits, of upgrades and of open leads. A fourth found the escape from `write-bytes`.

**Symptom.** `fstore usage` billed a failed `SETNX`, a `GET` in `MULTI` and a read of a missing table. It omitted the values that `EXPIRE` writes and that transactions return, counted 32 bytes of operands for an increment,
and included the router's header in string reads. `GETEX` of the empty key escaped `write-bytes`.

**Cause.** The session measured a write before its validation. The limiter skipped a limit if the request itself had no bytes, and charged copied values to the transaction's first tenant.

**Fix.** The sequencer counts the rows and bytes of the record. Each command that only reads, or that returns old values, counts as a read with the bytes of its reply. `write-bytes` is checked for every write of a row,
and a copied value is charged to the tenant of its table. `ROW.DEL` of a missing row still counts, because it logs a deletion without reading the row.

**Tests.** `test_counters_have_the_rows_and_replies_of_each_command` in `tests/integration/test_usage.py`, and the test of the empty key in `tests/integration/test_old_values.py`.
