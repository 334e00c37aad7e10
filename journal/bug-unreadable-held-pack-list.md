# An unreadable list of held packs stopped checkpoints or postponed erasure

**Found by** independent testers (models) of failover and of the backup tools.

**Symptom.** A new primary wrote no checkpoint while the store answered the GET of the list, or of the newest kept catalog, with an error. If the list
was lost, purged rows stayed for up to another window, and `fstore history` failed.

**Cause.** Only "not found" and a checksum mismatch led to the listing of all packs. That dated the release of every pack at the takeover.

**Fix.** Three failures of any kind lead to the listing. Each release is dated at the first readable kept catalog that no longer has the pack.

**Cost.** Such a takeover reads all kept catalogs before its first checkpoint.

**Tests.** `test_summary_does_not_need_the_list_of_held_packs`, `HistoryTest.UndeliverableListOfHeldPacks*` and `LostListOfHeldPacksDoesNotPostponeTheirExpiry`.
