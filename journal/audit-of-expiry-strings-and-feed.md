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

## Found and open: the feed returns purged rows after two renames

The feed takes a change as purged if its table's name has the purge's prefix, or if the table has another name now. A table that is renamed into the prefix, purged and renamed back meets neither condition.
A fix needs the ids of the purged tables in the object `purges`, which nodes of 0.4.0 also read. It has an expected failure in `tests/integration/test_change_feed.py`.

## Tried without a finding

These were single runs of scripts that are not in the repository.

| Promise | Input or fault |
| --- | --- |
| A read is the exact state at its position, and the feed has every change | Two clients wrote 300 keys with string commands and durations from 1 ms to 10 minutes, with renames, `FLUSHDB` and transactions of 1,500 commands. The primary was restarted twice. Gets, scans and `ROW.TTL` on all nodes were compared with a replay of the feed. No row was visible after one with a later deadline had vanished. Four runs of 23 s, in both log modes, directly and through the router, checked 27,867 reads against 69,712 records with 18,205 expirations. |
| Pipelines keep their order | In the same runs, 2,673 pipelines mixed reads, writes, `SELECT`, `MULTI`, `KEYS` and `DBSIZE`, and matched a model. |
| Deadlines survive every representation | Values around each power of two up to 64 KiB, and of 16 MiB, with short keys and keys of 4 KiB. A new follower read them four times before their deadline and once after it. They were also restored, and `fstore inspect --verify` passed. |
| Tools respect the log time | An export and a restore of a table whose rows had all expired, over older versions without deadlines. The table stays, and is empty. |
| A purge erases expired rows from the feed too | A purge during the sweep of 200,000 rows. No cursor of the last 1,500 positions returned one of their keys. |
| A standby follows expiry and purges | Its follower hid the expired row, and its feed returned no purged value. |
| Format 4 works beside 0.4.0 | A new follower of an old primary served `GET` and the feed. An old follower read what string commands had written, and took over. Deadlines were refused. |
| Rights | 23 commands by users without the right to their string table: alone, in `MULTI` and in `STRING.CALL`, on a node and a router. All were refused. |

Only read, and not run: the router's retries of string writes, sweeps beside large transactions with a held log time, and the feed's memory after an accepted loss of the log.

## A wrong first version

The first fix counted new deadlines from the later of the two clocks at each reading. The simulation (seed 1043 with log nodes) had a wall clock that was behind and then jumped ahead, which
prolonged a row by 91 s. The clock that counts is now chosen once, at the start.
