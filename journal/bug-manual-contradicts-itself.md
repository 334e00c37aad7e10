# The manual contradicted itself

**Found by** a model that listed every promise of the manual.

**Symptom and cause.** Several pages kept statements that the code had outgrown.

**Fix.** Each was compared with the code, and the wrong page corrected: which reads overload refuses, the rights for `ROW.COUNT` and for the nodes' challenges,
when `--allow-anonymous` is needed, the cache's files, the default stored format, the overwritten objects, the scope of the statement on clocks, and the tutorial's
new follower and switchover.

**Open.** The code breaks the stronger statement for [the write timeout](bug-write-timeout-omits-memory-wait.md), [a shared hung device](bug-shared-hung-device.md),
[a cold fleet](bug-cold-fleet-is-ready.md) and [a disk that was replaced before a purge](bug-purge-omits-absent-disk.md). The last one's test is
`test_purge_names_a_disk_that_another_has_replaced_at_the_same_address`, expected to fail.
