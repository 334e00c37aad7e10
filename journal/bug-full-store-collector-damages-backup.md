# `fstore history --keep` on a full backup deleted the objects of a running copy

**Found by** following up on a lead of an independent tester (a model).

**Symptom.** The store refused the command's PUT of the root. A concurrent `fstore copy` then exited with 0, and the backup lacked its checkpoint and its new packs.

**Cause.** While its PUTs are refused, the command deletes the garbage of the stored root. A run's new objects look like garbage until its root is stored. A node that starts as the backup's first primary ran the same collector.

**Fix.** That collector does nothing on a copy that has never had a primary. Only a PUT of the root stops a run whose root is in flight, so no deletion is safe before one has succeeded.

**Cost.** The first primary of a backup no longer frees the packs of an interrupted run if the store refuses its claim. It needs space for that PUT.

**Test.** `test_history_command_on_a_full_backup_spares_the_objects_of_a_running_copy`.
