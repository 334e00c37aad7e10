# A standby lacked the objects that commit a staged import

**Found by** an independent tester (a model) of the standby.

**Symptoms.** After a planned switch, `fstore import --commit` said that the import had not finished with `--stage`. With `--resume-dir`, `fstore_standby_pending_import_packs` never returned to 0.

**Cause.** The copier omitted the import's contents and its open marker, both of which a commit needs. It took the resume token, which is named like a pack, for a corrupt pack, and retried it without end.

**Fix.** Once the source lists the contents, the copier stores the packs that they name, then the marker, and then the contents. The metric counts the contents. It omits the token, so a resumed importer
repeats its uploads after a switch instead of relying on packs that the standby may lack.

**Limit.** The marker's protocol assumes a single PUT, and each start of the copier repeats it. A PUT that is delayed past the switch can thus restore the marker of an import that the new primary has discarded on a full store.
A commit still lists every pack, so it would have to coincide with their deletion.

**Tests.** `test_staged_import_commits_after_a_planned_switch`. `test_packs_of_an_import_are_copied_before_it_commits` now expects the contents too.
