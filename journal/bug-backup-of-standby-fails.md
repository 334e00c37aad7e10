# A long backup of a standby always failed

**Found by** an independent tester (a model) of the standby.

**Symptom.** `fstore copy` of a standby exited with `NoSuchKey` for a pack, about one `--retention` of the copier after its start. A repetition first read back all packs of the unfinished run, and failed likewise.

**Cause.** Without a primary there is no lease, and the tool assumed that only a primary deletes objects. On a standby, the copier does.

**Fix.** If an object is missing and the source has a later checkpoint, the process starts another attempt at that one. It remembers the size and ETag of each pack that it has verified, so an attempt reads
only the new ones. Each attempt claims the destination like a new run, so the rules for deletions are unchanged. After 8 attempts in a row that start with no fewer bytes than an earlier one, it fails and names the two possible causes.

**Rejected.** A hold in the standby that the copier obeys. It needs a new stored object and write access to the source of a backup, a copier of 0.5.0 would ignore it, and it would postpone purges.

**Cost.** Each attempt lists the destination. The backup must copy faster than the source replaces its packs, as the standby's copier must, and the last attempt must fit into one `--retention`.

**Tests.** `test_backup_of_a_standby_continues_after_a_pack_is_collected` and `test_backup_of_a_standby_fails_if_a_live_pack_is_lost`.
