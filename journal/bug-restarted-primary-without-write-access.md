# A restarted primary that could not write neither followed nor was replaced

**Found by** an independent tester (a model) of the core.

**Symptom.** With 503 for its PUTs it stayed `LOADING` after another node had taken over. If only its root PUTs failed, no node took over.

**Cause.** It waited for the store check without reading the root. Its heartbeats for the term that it had not claimed counted as the
primary's.

**Fix.** It reads the root during that wait, and only heartbeats of the root's term count.

**Test.** `test_restarted_primary_without_write_access_follows_a_successor` in `tests/faults/test_lasting_outages.py`.
