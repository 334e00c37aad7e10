# An export of tiny rows exceeded its memory

**Found by** an independent tester (a model) of the export, as a lead: 737 MiB, where the manual gives about 25 MiB for each of 16 threads.

**Cause.** A slice was 4 MiB of pages, but each row also takes an entry in a vector and a record with the table's name.

**Fix.** The planner counts a leaf as its bytes or, if that is more, as the overhead of its rows, which it estimates from the tree's mean row size.

**Cost.** Smaller requests to the store for rows below about 150 bytes. A table that mixes tiny and huge rows is underestimated.

**Test.** `test_the_memory_of_an_export_does_not_grow_as_the_rows_shrink` in `tests/integration/test_import_exactness.py`.
