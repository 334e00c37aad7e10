# The recipes returned while an indeterminate attempt could still commit

**Found by** an independent tester (a model) of a shop application.

**Symptom.** With the first attempt waiting in a paused router, `check_out()` returned `False`, and the order was created after a restock. A user that `save_user()` had deleted returned.
`place_order()` of the shop example had the first mistake too.

**Cause.** The attempt's conditions were false only for the moment, and became true again.

**Fix.** A refusal is stored under the order's id, with the same condition as the order. `check_out()` always stores it, because the open attempt may be that of another process, as after a double click.
The shop example creates its ids itself, and stores one only after an indeterminate attempt. `save_user()` increments a version in the index table, which outlives the row, leaves its format alone and needs no new table.
A router cannot drop the writes of a closed connection instead: it cannot tell that from a half-close, and a delayed packet has the same effect.

**Test.** `tests/clients/test_late_commits.py`, which also takes the Python client and `Session.php` through a late commit.
