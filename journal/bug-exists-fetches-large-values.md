# EXISTS, TYPE and TTL fetched large values

**Found by** the project's own review of `DEL`, which had the same fault.

**Symptom.** These commands, and `ROW.TTL`, read a whole value of over 32 KiB from the store.

**Cause.** They used the lookup of `GET`, although the parent of a large leaf has the key and the deadline of its row.

**Fix.** A query says whether it needs the value. If not, a missing large leaf is answered from its parent, and the row is not offered to the cache. The conditions of writes now use this too, instead of a scan.
`STRLEN` still fetches the value, as does any read of a tree with only one row.

**Cost.** One test of a flag, on a miss.

**Test.** `test_existence_and_deadlines_of_large_values_need_no_fetch`.
