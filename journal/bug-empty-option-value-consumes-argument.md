# `--prefix=` consumed the next argument

**Found by** an independent tester (a model) of the tools, as a lead.

**Symptom.** `export --prefix= --format=csv` exported the tables that start with `--format=csv`, which are none, and exited with 0.

**Cause.** CLI11 treats `--name=` like `--name`, for every option.

**Fix.** It is a usage error. It is not read as the empty value, since `restore --prefix=$UNSET --replace` would then replace all tables.

**Test.** `test_an_empty_assignment_does_not_consume_the_next_argument` in `tests/faults/test_transfer_completeness.py`.
