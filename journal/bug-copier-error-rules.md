# The copier stalled on damage, and exited on transient errors

**Found by** three independent testers (models), of the standby, of stores and of earlier leads.

**Symptoms.** One damaged segment of the source, or one damaged segment or manifest of the standby, stopped the standby for good. A status 400, or one false "not found" for the standby's root,
ended the copier. A source that was emptied and then replaced did not.

**Cause.** The copier decided by error codes that the store's client also uses, and resynchronized only after "not found".

**Fix.** It exits only after `SourceLineage` has recorded a proof, or for a stored format that it does not know. It resynchronizes past a lost, damaged or undeliverable object of the source,
and after damage to the standby's catalog. It replaces an object of the standby that fails its checksum in several reads. A listing must confirm that the standby's root is gone.
That is safe only since a resynchronization [checks the source's history](bug-copier-mixes-histories.md).

**Cost.** A wrong request that the store refuses with status 400 is now retried without end once the copier has started. Its lag shows that.

**Tests.** `tests/faults/test_copier_errors.py`.
