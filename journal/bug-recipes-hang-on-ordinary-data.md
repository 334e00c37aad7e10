# Two recipes never finished

**Found by** an independent tester (a model) of the recipes.

**Symptom.** One row that was not UTF-8 stopped the search indexer at its cursor for good, even after its deletion. With the page's instructions for a unique index, `save_user()` repeated a duplicate forever.

**Cause.** The indexer decoded names, keys and values strictly. The loop of `save_user()` takes each conflict for a concurrent change, and the instructions added a conflict that lasts.

**Fix.** The indexer keeps names and keys as bytes, and replaces invalid bytes in the text. It also cuts the export's prefix at a zero byte, which a second tester had put into a table's name. The instructions now include the check for a duplicate.

**Test.** `test_indexer_passes_rows_that_are_not_utf8`. The unique index is a sentence, and has no test.
