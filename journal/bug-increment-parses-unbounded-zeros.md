# Increments of a long row of zeros deposed the primary

**Found by** an independent tester (a model) of the core.

**Symptom.** 2,000 failing `ROW.INCRBY` of a row with 4 MiB of the digit 0 blocked the control thread for 10 s.

**Cause.** Leading zeros never overflow, so each increment parsed the whole value.

**Fix.** A text of over 256 bytes is not an integer.

**Cost.** Such rows can no longer be incremented.

**Tests.** `test_leading_zeros_are_parsed_only_up_to_a_limit`.
