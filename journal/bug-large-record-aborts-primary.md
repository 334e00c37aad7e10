# A transaction within the limits aborted a primary on log nodes

**Found by** an independent tester (a model) of the quorum log.

**Symptom.** One `EXEC` with 64 MiB of arguments, which also changed the deadlines of 64 MiB of values, ended the primary with SIGABRT. So did 262,000 truncations of tables with long names.

**Cause.** A batch of the log nodes has at most 128 MiB, which the writer asserted. Nothing bounded a record: it can hold copied values, a truncated table's name twice, and the drops of `IMPORT.COMMIT ... PREFIX`, whose own limit was 256 MiB.

**Fix.** The validator counts the encoded bytes of every operation, and refuses a record above 126 MiB with an `ERR`. That replaces the limit for drops. It applies without log nodes too, since writes can move to them between a validation and its commit.

Raising the size of a batch was rejected: log nodes and followers of 0.5.0 would refuse such messages during an upgrade.

**Cost.** Without log nodes, a record above 126 MiB used to commit.

**Tests.** `tests/integration/test_record_size_limit.py`.
