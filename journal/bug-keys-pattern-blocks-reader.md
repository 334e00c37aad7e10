# A KEYS pattern delayed all reads of its thread by 90 ms

**Found by** an independent tester (a model) of the string commands.

**Symptom.** `KEYS *aaa...ab` on keys of 4 KB raised the median of another tenant's cached reads from 0.3 to 90 ms.

**Cause.** A key can take a million steps to match, but counted only with its bytes toward the slice and the tenant's turn. So could a long set before the first `*`, on short keys.

**Fix.** A `PatternMatch` can be interrupted. A slice ends after 32,768 steps, even inside a key, and its steps are charged to the tenant. Ending slices only between keys would have left stalls of about 3 ms.

**Cost.** An interrupted scan seeks its key again in each slice.

**Test.** `SessionPattern.SlowMatchTakesManyTurns`. The fuzzer of the string commands compares interrupted and whole matches.
