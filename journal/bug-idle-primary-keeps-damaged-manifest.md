# An idle primary never replaced a damaged manifest

**Found by** an independent tester (a model), as a lead.

**Symptom.** After damage to an adopted manifest of an idle database, no node could start or take over, for as long as nobody wrote.

**Cause.** Only a full catalog replaces a manifest, and it follows a number of checkpoints. No running node reads an adopted manifest again.

**Fix.** A checkpointer without work reads the stored catalog. If that fails while the root is readable, it writes a full catalog.

**Cost.** One read of the catalog every 25 s, or after 100 times the duration of the last read, up to 5 min. A primary that stops before then leaves the damage.

**Test.** `test_idle_primary_replaces_a_damaged_manifest` in `tests/faults/test_failing_reads.py`.
