# An import took a key for a repeated header

**Found by** an independent tester (a model) who reviewed the changes since 0.3.0.

**Symptom.** A CSV file with the one column `sku` and the key `SKU` was refused. 0.3.0 imported it.

**Cause.** A repeated header is recognized in any letter case, which is too little evidence with one column.

**Fix.** With one column, the letter case must match.

**Cost.** If two such files whose headers differ in letter case are concatenated, the second header becomes a row, as in 0.3.0.

**Test.** `test_unusual_files_are_read_exactly`.
