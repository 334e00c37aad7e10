# The secondary index recipe built wrong keys

**Found by** an independent tester (a model) of a shop application.

**Symptom.** An id from a scan, which is `bytes`, left the old index entry in place. An address with a zero byte was found under its first part.

**Cause.** The key was an f-string, which turns `b"7"` into the text `b'7'`, and the separator was not checked.

**Fix.** The key is built from bytes, and an address with the separator is refused.

**Test.** `test_index_takes_ids_as_bytes_and_refuses_the_separator` in `tests/docs/test_recipes.py`.
