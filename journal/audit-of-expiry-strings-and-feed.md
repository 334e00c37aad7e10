# Audit of expiry, string commands and the change feed

## Problem

Three features were written at the same time, and each was tested mostly by itself. The audit listed their promises, read the code for ways to break each, and aimed inputs and faults at real processes.

## Found: a wrong clock of the store deleted rows

| Fault | Effect before | Now |
| --- | --- | --- |
| The store's clock is ahead when the first row gets a deadline | The log time took that value, and never decreases. From then on, `SET ... EXAT` replied `OK` and deleted its key if the deadline was within the error. Imported deadlines are compared in the same way. | The first log time is the earlier of the two clocks. A time that both have confirmed is kept even before the first deadline. |
| It is behind when a primary starts, and is corrected later | Deadlines counted from the wrong time, and the step to the right one expired them. A row with 300 s to live vanished at once. | If the store's clock is behind the log time, deadlines count from the wall clock. Otherwise the step waits until those deadlines have passed. |

`tests/faults/test_expiry_clocks.py` has both. Three of its cases failed before the change.

The first fix has a cost. If a primary's wall clock is behind from its start until the database's first deadline, rows expire late by that error until the clock is corrected.
The two readings are the same as with a store that is ahead, and late expiry is the error that ends by itself.

For the second fault, these options were considered:

| Option | Verdict |
| --- | --- |
| Always count deadlines from the later clock | Rejected. It is safe across failovers, but a primary whose wall clock is ahead, the more common fault, would extend every lock and session by its error. |
| Never step in that process | Rejected. The next failover would expire all rows early, not only the first ones. |
| Delay the step, and count new deadlines from the agreed time | Chosen. The bound is only in memory, so a failover before the step remains a known issue. |
| Store the bound in the log | Not built. It needs a new operation and a field in the catalog. |
