# One condition in a large transaction stopped the expiry of all tenants' rows

**Found by** an independent tester (a model) of the string commands.

**Symptom.** While one tenant committed a million puts and one `ROW.INCRBY`, another tenant's `ROW.CAS ... ABSENT` got `CONFLICT` 250 ms after its lock's deadline, in half of its attempts.

**Cause.** A row that an early slice has read must not expire before the transaction's position. For that, the log time stood still throughout the validation and sorting of any large transaction that reads a row.

**Fix.** Each slice reads at the current log time, and the validator keeps the earliest deadline among the rows that it has found. The log time stops only when it would pass that deadline.
The transaction's own times to live still all count from its start.

**What remains.** If a row that the transaction has read is due during its validation, the time waits for the rest of that. Validating again instead would never finish on a table whose rows keep expiring.

**Tests.** `LargeTransactionExpiryTest`.
