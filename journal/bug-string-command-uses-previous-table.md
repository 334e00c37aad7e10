# A string command used the previous table of its user

**Found by** an independent tester (a model) of rights and limits.

**Symptom.** After a change of `strings=NAME`, the next command of each open connection used the old table. An acknowledged `SET` was thus invisible to the following `GET`.

**Cause.** A request got its table when it was parsed, and the session applied changes of the user only afterwards. Requests that waited behind another one kept their table too.

**Fix.** The session applies such a change before it parses, and resolves the table of a deferred request again when it executes. It costs nothing: the check has only moved.

**Test.** `test_next_command_uses_the_new_string_table` in `tests/integration/test_strings.py`.
