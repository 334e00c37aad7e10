# An outdated root passed its check if the newest manifest was lost (partly open)

**Found by** a developer (a model) from the code, and reproduced by an independent tester (a model) of the check.

**Symptom.** The root was rolled back, its log had been collected, and the newest manifest was damaged. A primary started without acknowledged tables.

**Cause.** The check read only the newest later manifest, and ignored its loss, since it may never have been published.

**Fix.** The check uses the newest later manifest that is intact.

**Review.** An independent tester (a model) showed that with a history, the lost manifest can be the only one that releases a pack. After such a loss the check now probes
all packs of the root. `test_outdated_root_with_history_and_lost_manifest.py` fails without that.

**Cost.** Another tester (a model) showed that a lost pack now stops every start if the newer of two unpublished manifests is damaged. The objects are then those of a rollback,
so the refusal stays. `test_lost_pack_with_damaged_manifest.py` is an expected failure.

**Open** if no intact manifest covers the collected log. Below format 4, nothing in the store then shows the later writes. In format 4 a backup of the root does, but an S3 tool that copies a running
database leaves the same objects: an older root, and a later backup without its manifest. A refusal would keep such a duplicate from starting after it is copied back, so it was not implemented.

**Test.** `tests/faults/test_outdated_root_with_lost_manifest.py`, the tester's script. Its cases with one damaged manifest of three fail without the fix. Those with a single manifest are expected failures.
