# Writes replied with another write's position, or with 0

**Found by** two independent testers (models), of histories and of open leads.

**Symptom.** `ROW.EXPIRE` of a missing row replied with the position of the previous write. `IMPORT.COMMIT` with a prefix of several tenants got `CONFLICT position=0`.

**Cause.** A write without an effect appended no record. The conflict was sent before the write had been ordered.

**Fix.** `ROW.EXPIRE` always appends a record, if need be an empty one. String commands have no position in their replies, so a failed `SETNX` still appends nothing. The conflict now waits for its batch, like every other failure.

**Tests.** `test_deadline_change_of_missing_row_has_its_own_position` in `tests/integration/test_expiry.py`, and the test of an import across tenants in `tests/integration/test_restore_scope.py`.
