# A string command missed a table that was renamed to its name

**Found by** an independent tester (a model) of the string commands.

**Symptom.** `GET` returned nil although `TABLE.RENAME staged redis:0` had been acknowledged before it was sent. No fault was needed.

**Cause.** A read that waits for its proof runs ahead, and keeps that result unless a later record touches its rows or names its tables.
For a rename, only the old name was compared. That had been enough while a missing table was an error, because errors are never kept.
To a string command, a missing table is an empty one.

**Fix.** The new name is compared too.

**Test.** `test_read_that_waits_for_its_proof_finds_a_table_that_was_renamed_to_the_string_table`.
