# The upgrade audit failed when the tool was upgraded between two attempts of an import

**Found by** a run of CI on a loaded machine.

**Symptom.** The audit rejected the error "import 180 is committed; to import again, delete --resume-dir".

**Cause.** Version 0.2.0 had committed the import and was interrupted. The new version sorts the input again, cannot tell that it is the same, and rightly refuses a second commit.
Unlike the receipt's error, this one named no position, so the audit could not check it.

**Fix.** The error names the position. The audit checks it as it does a receipt: the import must have committed by then. After an independent review, it accepts the error only if the tool has changed.

**Test.** `test_upgrade_under_faults_keeps_the_guarantees`, and the message in `tests/faults/test_transfer_completeness.py`.
