# A transaction of a million rows delays other tenants' writes by a second (open)

**Found by** the [measurements of 0.3.0](performance-0.3.0.md).

**Cause.** Records commit and become visible in the order of their positions. Validation and sorting [already precede the position](write-isolation.md#large-transactions), but everything after it delays all later records.
A temporary build timed that for a million rows of 38 bytes on three log nodes, in three runs on 5 CPUs of a machine with a load of 50. The slowest small write took 0.96 to 1.18 s.

| Phase | ms | Of that, CPU time of the control thread |
| --- | --- | --- |
| Encoding the record | 132 to 171 | 114 to 141 |
| Finishing the batch | 82 to 143 | 75 to 93 |
| Until the log nodes have confirmed it | 564 to 649 | 24 to 28 |
| Decoding | 59 to 127 | 44 to 52 |
| Applying | 178 to 211 | 153 to 159 |

**Why it is open.** Only the encoding could precede the position in the present format, which would leave about 0.9 s; it was not built. Without log nodes, the PUT alone takes 0.7 s for 64 MiB on profile `s3`.
The rows would have to be stored, sent and inserted beside the log, and then be committed by a small record. That needs a new stored format, which nodes of 0.5.0 could not read.
[Imports](../docs/import-export.md) already work that way for whole tables.

**Test.** `tests/known_issues/test_large_transaction_delays_other_tenants.py`, an expected failure.
